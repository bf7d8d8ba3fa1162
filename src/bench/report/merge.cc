#include "bench/report/merge.h"

#include <zstd.h>

#include <algorithm>
#include <ranges>

#include <absl/strings/escaping.h>
#include <boost/pfr/core.hpp>

namespace varve::bench {
namespace {

constexpr size_t kMostUnpackedBytes = 1 * kGiB;

template <typename T>
concept Struct = std::is_aggregate_v<T> && !std::ranges::range<T>;

// A struct is the list of its fields, so that a new field needs no code here.
template <typename T, typename = void>
struct Packer {
  template <typename Packed>
  static void to_json(Packed& packed, const T& value) {  // NOLINT(readability-identifier-naming)
    if constexpr (Struct<T>) {
      packed = boost::pfr::structure_tie(value);
    } else if constexpr (std::is_same_v<T, Histogram>) {
      packed = Histogram::FieldsOf(value);
    } else if constexpr (std::is_same_v<T, Duration>) {
      packed = value.count();
    } else if constexpr (std::is_same_v<T, std::optional<size_t>>) {
      if (value) packed = *value;
    } else {
      nlohmann::to_json(packed, value);
    }
  }

  template <typename Packed>
  static void from_json(const Packed& packed, T& value) {  // NOLINT(readability-identifier-naming)
    [[maybe_unused]] const auto read = [&](auto&... fields) {
      size_t next = 0;
      (packed.at(next++).get_to(fields), ...);
    };
    if constexpr (Struct<T>) {
      std::apply(read, boost::pfr::structure_tie(value));
    } else if constexpr (std::is_same_v<T, Histogram>) {
      std::apply(read, Histogram::FieldsOf(value));
    } else if constexpr (std::is_same_v<T, Duration>) {
      value = Duration(packed.template get<int64_t>());
    } else if constexpr (std::is_same_v<T, std::optional<size_t>>) {
      if (!packed.is_null()) value = packed.template get<size_t>();
    } else {
      nlohmann::from_json(packed, value);
    }
  }
};

using Packed = nlohmann::basic_json<std::map, std::vector, std::string, bool, int64_t, uint64_t,
                                    double, std::allocator, Packer>;

// Adds a driver's nodes to `all`, and gives where each is. All drivers watch the same counters, so
// the one that watched a node longest speaks for it.
std::vector<size_t> PlaceNodes(std::vector<NodeRecord>& all, const std::vector<NodeRecord>& own) {
  const auto name = [](const NodeRecord& node) { return node.info.Text("varve_name"); };
  std::vector<size_t> places;
  for (const NodeRecord& node : own) {
    const size_t place = std::ranges::find(all, name(node), name) - all.begin();
    if (place == all.size()) all.push_back(node);
    if (node.watched > all[place].watched) all[place] = node;
    places.push_back(place);
  }
  return places;
}

void AddWaits(Results& all, Results& driver) {
  const std::vector<size_t> places = PlaceNodes(all.nodes, driver.nodes);
  if (driver.struck_node) all.struck_node = places.at(*driver.struck_node);

  const auto by_node = std::exchange(driver.total.nodes, {});
  all.total.Merge(driver.total);
  for (size_t node = 0; node < by_node.size(); ++node) {
    for (const Kind kind : kAllKinds) {
      all.total.WaitsAt(places.at(node), kind).Merge(by_node[node][static_cast<size_t>(kind)]);
    }
  }

  all.seconds.resize(std::max(all.seconds.size(), driver.seconds.size()));
  for (size_t number = 0; number < driver.seconds.size(); ++number) {
    const auto& [reads, send_delay] = driver.seconds[number];
    Results::Second& second = all.seconds[number];
    second.send_delay.Merge(send_delay);
    second.reads.resize(all.nodes.size());
    for (size_t node = 0; node < reads.size(); ++node) {
      second.reads[places.at(node)].Merge(reads[node]);
    }
  }

  for (const auto& [where, stall] : driver.stalls) {
    const auto& [second, node, kind] = where;
    all.stalls[{second, places.at(node), kind}].Merge(stall);
  }
}

}  // namespace

std::string Pack(const Results& results) {
  const std::vector<uint8_t> bytes = Packed::to_cbor(results);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  frame.resize(
      ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), ZSTD_CLEVEL_DEFAULT));
  return absl::Base64Escape(frame);
}

Result<Results> Unpack(std::string_view packed) {
  const Error damaged{ErrorCode::kInvalid, "its measurements are damaged, or from another build"};
  std::string frame;
  if (!absl::Base64Unescape({packed.data(), packed.size()}, &frame)) return damaged;
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMostUnpackedBytes) return damaged;
  std::vector<uint8_t> bytes(size);
  if (ZSTD_decompress(bytes.data(), size, frame.data(), frame.size()) != size) return damaged;
  try {
    return Packed::from_cbor(bytes).get<Results>();
  } catch (const Packed::exception&) {
    return damaged;
  }
}

Result<Results> Merge(std::vector<Results> drivers) {
  std::ranges::sort(drivers, {}, [](const Results& driver) { return driver.scenario.share.index; });
  const Results& first = drivers.at(0);
  Results all{.scenario = first.scenario,
              .retention = first.retention,
              .checkpoint_interval = first.checkpoint_interval,
              .lease = first.lease,
              .timed_from = first.timed_from};
  for (uint64_t index = 0; index < std::max(drivers.size(), all.scenario.share.count); ++index) {
    if (index >= drivers.size() || drivers[index].scenario.share.index != index) {
      return MakeError(ErrorCode::kInvalid, "give one report from each of the {} drivers",
                       all.scenario.share.count);
    }
    Results& driver = drivers[index];
    if (driver.scenario.RunName() != all.scenario.RunName() ||
        driver.scenario.floor != all.scenario.floor) {
      return MakeError(ErrorCode::kInvalid, "drivers 0 and {} report different runs", index);
    }
    AddWaits(all, driver);
    all.load_took = std::max(all.load_took, driver.load_took);
    all.host.Merge(driver.host);
    all.answers_checked += driver.answers_checked;
    all.wrong_answers += driver.wrong_answers;
    std::ranges::copy(driver.scans, std::back_inserter(all.scans));
    std::ranges::copy(driver.wrong_examples, std::back_inserter(all.wrong_examples));
    for (const std::string& breakdown : driver.breakdowns) {
      all.breakdowns.push_back(fmt::format("driver {}: {}", index, breakdown));
    }
  }
  return all;
}

}  // namespace varve::bench
