#include "admin/cluster_setup.h"

#include <algorithm>
#include <map>

#include "base/quantities.h"
#include "client/changes.h"
#include "layers/check_format.h"
#include "store/date.h"

namespace varve {
namespace {

Task<Result<Settings>> FetchSettings(client::Client& client) {
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await client.Call({"CONFIG", "GET", "*"}));
  client::ReplyReader reader(reply.view());
  std::map<std::string_view, std::string_view> values = {{kDeputiesSetting, "0"},
                                                         {kDurabilitySetting, "store"}};
  for (size_t left = reader.Array() / 2; left > 0; --left) {
    const std::string_view name = reader.Text();
    values[name] = reader.Text();
  }
  CO_RETURN_IF_ERROR(reader.Finish());
  Settings settings;
  for (const SettingSpec& spec : kSettingSpecs) {
    if (!values.contains(spec.name)) continue;  // The node is of an earlier release.
    CO_ASSIGN_OR_RETURN(settings.*spec.field, ParseDuration(values[spec.name]));
  }
  CO_ASSIGN_OR_RETURN(settings.deputies, ParseDeputies(values[kDeputiesSetting]));
  CO_ASSIGN_OR_RETURN(settings.durability, ParseDurability(values[kDurabilitySetting]));
  co_return settings;
}

Task<Result<FormatNumber>> FetchFormat(client::Client& client) {
  CO_ASSIGN_OR_RETURN(const client::Info info, co_await client.StayWithCluster());
  const auto format = static_cast<FormatNumber>(info.Integer("varve_format"));
  CO_RETURN_IF_ERROR(CheckFormat(format));
  co_return format;
}

// A restored cluster refuses a cursor's timestamp unless it is the backup's. Without its cursor, a
// consumer would start afresh, and never learn that it had missed or seen too many changes.
Task<Result<std::vector<FeedCursor>>> FetchCursors(client::Client& client, FormatNumber format) {
  std::vector<FeedCursor> cursors;
  if (!RequireFormat4(format, "a cursor").ok()) co_return cursors;
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await client.Call({"CURSOR", "LIST"}));
  CO_ASSIGN_OR_RETURN(auto places, client::ParseCursors(reply.view()));
  for (auto& [name, ts] : places) cursors.push_back({std::move(name), ts});
  co_return cursors;
}

// A backup holds no entries. A restored cluster builds them again.
Task<Result<std::vector<IndexDefinition>>> FetchIndexes(client::Client& client,
                                                        FormatNumber format) {
  std::vector<IndexDefinition> indexes;
  if (!RequireFormat4(format, "an index").ok()) co_return indexes;
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await client.Call({"INDEX", "LIST"}));
  client::ReplyReader reader(reply.view());
  indexes.resize(reader.Array());
  for (IndexId id = 0; IndexDefinition & index : indexes) {
    reader.ExpectArray(4);
    index = {++id, std::string(reader.Text()), std::string(reader.Text())};
    index.fields.resize(reader.Array());
    for (std::string& field : index.fields) field = reader.Text();
    reader.Text();  // Its state.
  }
  CO_RETURN_IF_ERROR(reader.Finish());
  co_return indexes;
}

}  // namespace

Task<Result<ClusterSetup>> FetchSetup(client::Client& client, const Store& backups) {
  ClusterSetup setup;
  ClusterState& state = setup.state;
  CO_ASSIGN_OR_RETURN(state.settings, co_await FetchSettings(client));
  CO_ASSIGN_OR_RETURN(state.format, co_await FetchFormat(client));
  CO_ASSIGN_OR_RETURN(state.cursors, co_await FetchCursors(client, state.format));
  CO_ASSIGN_OR_RETURN(state.indexes, co_await FetchIndexes(client, state.format));
  CO_ASSIGN_OR_RETURN(const int64_t now, co_await client.CallForInteger({"NOW"}));
  setup.lead = std::max(Timestamp{now} - EarlierDate(backups), Duration{});
  co_return setup;
}

}  // namespace varve
