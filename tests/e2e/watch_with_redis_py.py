"""Usage: watch_with_redis_py.py PORT NAME. It waits for a line of input between WATCH and MULTI."""

import sys
import time

import redis

db = redis.Redis("127.0.0.1", int(sys.argv[1]), client_name=sys.argv[2], health_check_interval=1)
with db.pipeline() as pipe:
    pipe.watch("stock")
    print("watching", flush=True)
    input()
    time.sleep(1.1)  # The health check is then due, and reconnects in silence.
    pipe.multi()
    try:
        pipe.set("stock", 9).execute()
        print("applied")
    except redis.ResponseError as error:
        print(str(error).split()[0])
    pipe.watch("stock")
    pipe.multi()
    pipe.set("retried", 1).execute()
