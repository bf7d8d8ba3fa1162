#include "server/commands/redis/unsupported.h"

#include <array>
#include <string>

#include <absl/strings/ascii.h>

#include "server/commands/arguments.h"

namespace varve::resp {
namespace {

struct Omission {
  std::string_view names;  // Each has a space on both sides.
  std::string_view reason;
};

constexpr auto kOmissions = std::to_array<Omission>({
    {" bitcount bitfield bitop bitpos blmove blmpop blpop brpop brpoplpush bzmpop bzpopmax "
     "bzpopmin geoadd geodist geohash geopos georadius geosearch getbit hdel hexists hget hgetall "
     "hincrby hincrbyfloat hkeys hlen hmget hmset hrandfield hscan hset hsetnx hstrlen hvals "
     "lindex linsert llen lmove lmpop lpop lpos lpush lpushx lrange lrem lset ltrim pfadd pfcount "
     "pfmerge rpop rpoplpush rpush rpushx sadd scard sdiff sdiffstore setbit sinter sintercard "
     "sinterstore sismember smembers smismember smove sort spop srandmember srem sscan sunion "
     "sunionstore xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread "
     "xreadgroup xrevrange xtrim zadd zcard zcount zdiff zincrby zinter zinterstore zlexcount "
     "zmpop zmscore zpopmax zpopmin zrandmember zrange zrangebylex zrangebyscore zrank zrem "
     "zremrangebylex zremrangebyrank zremrangebyscore zrevrange zrevrangebyscore zrevrank zscan "
     "zscore zunion zunionstore ",
     "Redis's other data types are not supported: every value is a string"},
    {" psubscribe publish pubsub punsubscribe subscribe unsubscribe ",
     "publishing and subscribing are not supported"},
    {" eval evalsha fcall function script ",
     "scripts are not supported: use COMMIT, or WATCH and MULTI"},
    {" flushall flushdb keys randomkey ",
     "commands on all keys at once are not supported: use SCAN, RANGE or DIGEST"},
    {" cluster ", "This instance has cluster support disabled: every node takes every key"},
});

}  // namespace

Error UnknownCommand(std::string_view name) {
  constexpr size_t kComparedBytes = 32;
  const std::string word =
      absl::AsciiStrToLower(fmt::format(" {} ", name.substr(0, kComparedBytes)));
  for (const Omission& omission : kOmissions) {
    if (omission.names.find(word) != std::string_view::npos) {
      return Invalid("{} (command {})", omission.reason, Quoted(name));
    }
  }
  return Invalid("unknown command {}", Quoted(name));
}

}  // namespace varve::resp
