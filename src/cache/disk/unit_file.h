// The disk cache keeps each unit as one file. The file is a run of 4
// KiB pages, each with a checksum that covers the file's name and the page's place. Every read
// checks the pages that it uses, or the block that it gives, so files are never synced and nothing
// in the directory is trusted.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cache/pieces/unit_store.h"

namespace varve {

inline constexpr std::string_view kUnitSuffix = ".unit";

std::string UnitName(ClusterId cluster, const Piece& unit);
// The same, without allocating. A zero byte follows it.
std::string_view UnitName(ClusterId cluster, const Piece& unit, NameBuffer& buffer);
// Nothing if it is not the name of one of this cluster's units.
std::optional<Piece> ParseUnitName(ClusterId cluster, std::string_view name);

std::string ToPages(std::string_view name, std::string_view bytes);
// The part of a unit's file that holds `wanted`.
Span PagesOf(const Piece& unit, Span wanted);
// The wanted bytes, out of that part. Nothing if it is short or damaged.
std::optional<Bytes> FromPages(std::string_view name, std::string_view pages, Span wanted);

// The part of a unit's file from the first wanted byte to the last, which is less to read.
Span ExtentOf(Span wanted);
// Copies the wanted bytes out of that part, and checks nothing.
void FromExtent(std::string_view extent, Span wanted, char* out);

}  // namespace varve
