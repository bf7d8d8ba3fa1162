#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "bench/blob_server/bucket.h"
#include "bench/blob_server/conditions.h"

namespace varve::blob_server {

// Answers the S3 requests that Varve makes, until the connection ends. It checks no signature, and
// takes every bucket for the same one. `/_counts` and `/_settings?NAME=VALUE` answer in JSON.
void Serve(boost::asio::ip::tcp::socket socket, Bucket& bucket, Conditions& conditions);

}  // namespace varve::blob_server
