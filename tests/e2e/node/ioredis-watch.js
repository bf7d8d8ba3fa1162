// Usage: node ioredis-watch.js PORT [NAME]. It waits for a line of input between WATCH and MULTI.
import { once } from "node:events";
import Redis from "ioredis";

const db = new Redis(Number(process.argv[2]), "127.0.0.1", { connectionName: process.argv[3] });
db.on("error", () => {});

await db.watch("stock");
console.log("watching");
await once(process.stdin, "data");
try {
  console.log((await db.multi().set("stock", 9).exec()) ? "applied" : "aborted");
} catch (error) {
  console.log(error.message.split(" ")[0]);
}
await db.watch("stock");
await db.multi().set("retried", 1).exec();
await db.quit();
