// Usage: node ioredis-watch.js PORT. It waits for a line of input between WATCH and MULTI.
import { once } from "node:events";
import Redis from "ioredis";

const db = new Redis(Number(process.argv[2]), "127.0.0.1");
db.on("error", () => {});

await db.watch("stock");
console.log("watching");
await once(process.stdin, "data");
await db.multi().set("stock", 9).exec();
await db.quit();
