#include "server/commands/permission.h"

#include "server/access/ownership.h"

namespace varve::resp {
namespace {

bool HasKeysChecked(const CommandSpec& spec) {
  return spec.keys.step != 0 || spec.Has(kKeyless) || spec.Has(kChecksPrefixes) ||
         std::holds_alternative<Reader>(spec.handler) ||
         std::holds_alternative<Planner>(spec.handler);
}

// What a read covers besides its keys. A new kind of query does not compile until it is here.
struct QueryCheck {
  Status operator()(const Read::OfKeys& /*query*/) const { return kOk; }
  Status operator()(const Read::OfHistory& /*query*/) const { return kOk; }
  Status operator()(const RangeQuery& query) const { return user.CheckRange(query.range); }
  Status operator()(const ChangeQuery& query) const { return user.CheckRange(query.range); }
  Status operator()(const Read::OfView& /*query*/) const { return user.CheckRange({}); }

  const User& user;
};

}  // namespace

Status Permit(const User& user, const CommandSpec& spec, const Request& request) {
  if (user.role < spec.role) return user.CheckRole(spec.role, spec.name);
  if (!user.confined()) return kOk;
  if (!HasKeysChecked(spec)) return user.CheckAllKeys(spec.name);
  Status status = kOk;
  spec.keys.ForEach(request, [&](std::string_view key) {
    if (status.ok()) status = user.CheckKey(key);
  });
  return status;
}

Status Permit(const User& user, const Multi& multi, const Watches& watches) {
  if (user.unlimited()) return kOk;
  for (const Step& step : multi.steps) RETURN_IF_ERROR(Permit(user, *step.spec, step.request));
  for (const auto& [key, since] : watches.since) RETURN_IF_ERROR(user.CheckKey(key));
  return kOk;
}

Status PlanAllowed(const Reader& reader, const Call& call, Read& read) {
  RETURN_IF_ERROR(reader.plan(call, read));
  const User& user = call.client.user();
  if (!user.confined()) return kOk;
  for (const std::string_view key : read.keys) RETURN_IF_ERROR(user.CheckKey(key));
  return std::visit(QueryCheck{user}, read.query);
}

Result<Write> PlanAllowed(const User& user, Planner plan, const Request& request) {
  Result<Write> write = plan(request);
  if (write.ok()) MakeTokenOwn(user, write->commit.token);
  if (!write.ok() || !user.confined()) return write;
  for (const Op& op : write->commit.ops) RETURN_IF_ERROR(user.CheckKey(op.key));
  return write;
}

}  // namespace varve::resp
