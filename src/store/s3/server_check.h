#pragma once

#include "store/s3/channel.h"

namespace varve {

// Store::CheckServer, for a server of this kind and its bucket. Call it on the channel's executor.
Task<Status> CheckServerOf(S3Channel& channel, ServerKind kind);

// Store::ReportDrives, likewise.
Task<Result<DriveReport>> ReportDrivesOf(S3Channel& channel, ServerKind kind);

// Whether MinIO's list of its drives explains a failed upload by a lack of room: enough of them
// work, and one of those is nearly full.
bool DrivesLackRoom(const S3Answer& list);

}  // namespace varve
