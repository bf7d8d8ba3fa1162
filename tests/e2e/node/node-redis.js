// Usage: node node-redis.js PORT PREFIX
import assert from "node:assert/strict";
import { createClient, WatchError } from "redis";

const [port, key] = process.argv.slice(2);
const db = await createClient({ url: `redis://127.0.0.1:${port}` }).connect();

assert.equal(await db.set(`${key}a`, "1"), "OK");
assert.deepEqual(await db.multi().incr(`${key}a`).get(`${key}b`).exec(), [2, null]);

await db.watch(`${key}b`);
const written = await db.sendCommand(["PUT", `${key}b`, "v"]);
await assert.rejects(db.multi().del(`${key}b`).exec(), WatchError);
assert.deepEqual(await db.sendCommand(["HISTORY", `${key}b`]), [[written, "v"]]);

const keys = [];
for await (const page of db.scanIterator({ MATCH: `${key}*`, COUNT: 1 })) keys.push(...page);
assert.deepEqual(keys, [`${key}a`, `${key}b`]);
await db.close();
