#include "sim/world/seat_drive.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "custody/seat_frames.h"

namespace varve::sim {
namespace {

// Small, so that the halves often take turns.
constexpr uint64_t kReadyBytes = 4 * kSeatBlockBytes;
constexpr uint64_t kSectorBytes = 512;
constexpr size_t kMostWritesUndone = 16;

std::string& FileIn(SeatDrive::Image& image, SeatFile file) {
  return image.at(static_cast<size_t>(file));
}

void Put(std::string& file, uint64_t offset, std::string_view bytes) {
  file.resize(std::max(file.size(), offset + bytes.size()));
  file.replace(offset, bytes.size(), bytes);
}

// The entries of the newest panel's sound groups, by number, each with what it says all had synced.
std::map<uint64_t, uint64_t> EntriesIn(SeatDrive::Image image) {
  std::map<PanelId, std::map<uint64_t, uint64_t>> panels;
  for (const SeatFile half : {SeatFile::kEvenHalf, SeatFile::kOddHalf}) {
    for (const SeatGroup& group : GroupsIn(Bytes(std::move(FileIn(image, half))))) {
      for (const SeatEntry& entry : group.entries) panels[group.panel][entry.number] = entry.synced;
    }
  }
  return panels.empty() ? std::map<uint64_t, uint64_t>() : panels.rbegin()->second;
}

// Most of a block is padding, so the byte is near the start of one.
void Spoil(std::string& half, size_t block, Random& random) {
  if (const size_t at = block * kSeatBlockBytes + random.Below(40); at < half.size()) {
    half[at] = static_cast<char>(~half[at]);
  }
}

}  // namespace

class SeatDrive::Handle : public SeatDisk {
 public:
  explicit Handle(SeatDrive& drive) : drive_(drive) {}

  uint64_t ready_bytes() const override { return kReadyBytes; }

  void Write(SeatFile file, uint64_t offset, Bytes bytes, Handler<Done> done) override {
    std::string& cached = FileIn(drive_.cached_, file);
    if (drive_.conditions_.full && offset + bytes.size() > std::max(cached.size(), kReadyBytes)) {
      return Later([done = std::move(done)]() mutable {
        done(Error{ErrorCode::kFull, "the seat's disk is full"});
      });
    }
    Put(cached, offset, bytes.view());
    drive_.unsynced_.push_back({file, offset, bytes.size()});
    Later([&drive = drive_, file, offset, bytes, done = std::move(done)]() mutable {
      if (drive.conditions_.failing) return done(Error{ErrorCode::kUnavailable, "a sync failed"});
      std::string& synced = FileIn(drive.synced_, file);
      if (file != SeatFile::kHolders) {
        std::string old = synced.substr(std::min(offset, synced.size()), bytes.size());
        old.resize(bytes.size());
        drive.overwritten_.emplace_back(Extent{file, offset, bytes.size()}, std::move(old));
        if (drive.overwritten_.size() > kMostWritesUndone) drive.overwritten_.pop_front();
      }
      Put(synced, offset, bytes.view());
      std::erase_if(drive.unsynced_, [&](const Extent& extent) {
        return extent.file == file && extent.offset == offset && extent.size <= bytes.size();
      });
      done(kOk);
    });
  }

  void Read(SeatFile file, Handler<Bytes> done) override {
    Later([&drive = drive_, file, done = std::move(done)]() mutable {
      done(Bytes(FileIn(drive.cached_, file)));
    });
  }

 private:
  void Later(Callback end) {
    World& world = drive_.world_;
    const Duration latency = drive_.random_.Between(10us, drive_.conditions_.most_latency);
    busy_until_ = std::max(busy_until_, world.now()) + latency;
    world.At(busy_until_, [open = std::weak_ptr(open_), end = std::move(end)]() mutable {
      if (!open.expired()) end();
    });
  }

  SeatDrive& drive_;
  WorldTime busy_until_{};
  const std::shared_ptr<bool> open_ = std::make_shared<bool>();
};

std::unique_ptr<SeatDisk> SeatDrive::Open() { return std::make_unique<Handle>(*this); }

// An extent that a later, synced write has covered has the same bytes in both images.
void SeatDrive::CutPower() {
  for (const auto& [file, offset, size] : std::exchange(unsynced_, {})) {
    const double landed = random_.OneOf({0.0, 0.5, 1.0});
    for (uint64_t sector = offset; sector < offset + size; sector += kSectorBytes) {
      std::string bytes = FileIn(cached_, file).substr(sector, kSectorBytes);
      std::string& synced = FileIn(synced_, file);
      if (sector < synced.size() && synced.compare(sector, kSectorBytes, bytes) == 0) continue;
      if (random_.Chance(0.1)) std::ranges::fill(bytes, '?');
      if (random_.Chance(landed)) Put(synced, sector, bytes);
    }
  }
  cached_ = synced_;
}

void SeatDrive::Replace(Image image) {
  unsynced_.clear();
  overwritten_.clear();
  cached_ = image;
  synced_ = std::move(image);
}

void SeatDrive::RollBack(size_t writes) {
  Image image = synced_;
  for (const auto& [extent, old] : overwritten_ | std::views::reverse | std::views::take(writes)) {
    Put(FileIn(image, extent.file), extent.offset, old);
  }
  Replace(std::move(image));
}

void SeatDrive::Damage() {
  Image image = synced_;
  std::string& half = FileIn(image, random_.OneOf({SeatFile::kEvenHalf, SeatFile::kOddHalf}));
  Spoil(half, random_.Below(half.size() / kSeatBlockBytes + 1), random_);
  const auto left = EntriesIn(image);
  uint64_t on_all_seats = 0;
  for (const auto& [number, synced] : left) on_all_seats = std::max(on_all_seats, synced);
  const auto is_lone_gap = [&](uint64_t number) {
    return number > on_all_seats && !left.contains(number) &&
           left.upper_bound(number) != left.end();
  };
  if (std::ranges::none_of(EntriesIn(synced_) | std::views::keys, is_lone_gap)) {
    Replace(std::move(image));
  }
}

void SeatDrive::LeaveGaps(double share) {
  const auto before = EntriesIn(synced_);
  if (before.empty()) return;
  for (const SeatFile half : {SeatFile::kEvenHalf, SeatFile::kOddHalf}) {
    for (size_t block = 0; block * kSeatBlockBytes < FileIn(synced_, half).size(); ++block) {
      if (!random_.Chance(share)) continue;
      Image image = synced_;
      Spoil(FileIn(image, half), block, random_);
      if (EntriesIn(image).contains(before.rbegin()->first)) Replace(std::move(image));
    }
  }
}

}  // namespace varve::sim
