#include "tests/next_release/next_release.h"

#include "base/counter.h"
#include "net/peer_versions.h"

namespace varve {
namespace {

namespace mp = boost::mp11;

constexpr std::string_view kNews = "only the next release knows this field";

// What the readers found, for a test to see in INFO.
struct Sightings {
  Counter with_field;
  Counter without_field;
};

Sightings messages{{"next_new_messages", "Messages that had the new field"},
                   {"next_old_messages", "Messages that lacked it"}};
Sightings manifests{{"next_new_manifests", "Manifests that had the new field"},
                    {"next_old_manifests", "Manifests that lacked it"}};

// Nesting changes no byte, so a chain of these can stand for any list of fields.
template <typename Earlier, typename Field>
struct Chain {
  Earlier earlier;
  Field field;
};

template <typename Struct>
using RequiredFields = mp::mp_transform_q<mp::mp_bind_front<internal::FieldType, Struct>,
                                          mp::mp_iota_c<internal::kRequiredCount<Struct>>>;

// The struct as the next release would declare it.
template <typename Struct>
struct Grown {
  static_assert(internal::kRequiredCount<Struct> + 1 == internal::kFieldCount<Struct>,
                "a manifest and each kind of message end with OptionalFields");

  mp::mp_fold<RequiredFields<Struct>, Done, Chain> required;
  OptionalFields optional_fields;
  std::string news;
};

using GrownMessage = mp::mp_transform<Grown, ToLeader>;

// Counts the new field, and gives the others to the rest of the program.
template <typename T>
Result<T> Take(const Bytes& bytes, std::string_view news, Sightings& sightings) {
  INVARIANT(news.empty() || news == kNews, "the new field arrives whole, or not at all");
  (news.empty() ? sightings.without_field : sightings.with_field).Add();
  struct Holder {
    T value;
  };
  ASSIGN_OR_RETURN(Holder holder, Decode<Holder>(bytes));
  return std::move(holder.value);
}

}  // namespace

FormatNumber NewestFormat() { return 4; }

PeerVersions OwnPeerVersions() { return {.oldest = 6, .newest = 8}; }

Bytes Encode(const ToLeader& message) {
  GrownMessage grown = *Decode<GrownMessage>(Encode<ToLeader>(message));
  std::visit([](auto& kind) { kind.news = kNews; }, grown);
  return Encode(grown);
}

Bytes Seal(ClusterId cluster, std::string_view name, const Manifest& manifest) {
  Grown<Manifest> grown = *Decode<Grown<Manifest>>(Encode(manifest));
  grown.news = kNews;
  return Seal(cluster, name, grown);
}

template <>
Result<ToLeader> Decode(const Bytes& bytes) {
  ASSIGN_OR_RETURN(const GrownMessage grown, Decode<GrownMessage>(bytes));
  return std::visit([&](const auto& kind) { return Take<ToLeader>(bytes, kind.news, messages); },
                    grown);
}

template <>
Result<Manifest> Decode(const Bytes& bytes) {
  ASSIGN_OR_RETURN(const Grown<Manifest> grown, Decode<Grown<Manifest>>(bytes));
  return Take<Manifest>(bytes, grown.news, manifests);
}

}  // namespace varve
