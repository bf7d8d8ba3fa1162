#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "server/access/accounts.h"
#include "server/resp/reply.h"
#include "server/resp/request.h"
#include "server/service.h"
#include "session/session.h"

namespace varve::resp {

struct CommandSpec;

// One command of a transaction.
struct Step {
  const CommandSpec* spec = nullptr;
  Request request;
};

// What a connection has sent since MULTI.
struct Multi {
  std::deque<Step> steps;  // A growing vector would take up to three times what is counted.
  size_t bytes = 0;
  bool failed = false;  // A command was refused, so EXEC will be too.
};

// The keys that a connection watches, and since when.
struct Watches {
  std::map<std::string, Timestamp, std::less<>> since;
  size_t bytes = 0;
  int64_t commands = 0;
  bool failed = false;  // A WATCH was refused, so EXEC acts as if its keys had changed.
};

// The state of one connection that its commands can see.
struct Client {
  Client(Service& node_service, Gateway& gateway, Callback progress_handler)
      : service(node_service),
        session(gateway, node_service.reads, [this] { on_progress(); }),
        on_progress(std::move(progress_handler)),
        id(++service.last_client_id) {}

  // Where plain Redis commands read.
  When plain_when() const { return read_only ? When::Recent() : When::Latest(); }
  size_t transaction_bytes() const { return watches.bytes + (multi ? multi->bytes : 0); }
  // A transaction that is built from small requests is refused when a large request would be.
  Status CheckRoomToKeep(const Request& request) const {
    const MemoryBudget& memory = service.memory;
    const bool large = transaction_bytes() + request.bytes() > MemoryBudget::kSmallBytes;
    if (large && memory.refuses_large()) return memory.Refusal();
    return kOk;
  }
  bool needs_login() const { return login.needed(); }
  const User& user() const { return login.user(); }

  Service& service;
  Session session;
  Reply reply;
  // Called when work that had to wait has added to `reply`.
  Callback on_progress;
  int64_t id;
  std::string name;
  std::string refused_name;  // The end of the last one that it has asked for since, in vain.
  std::string address;
  std::string_view last_command = "NULL";
  const Instant connected_at = Now();
  Instant last_input = connected_at;  // A request's wait counts from this.
  std::string challenge;              // For the next LOGIN with a proof.
  Login login{*service.options.accounts};
  bool read_only = false;
  bool wants_other_database = false;  // Some clients go on after a refused SELECT.
  bool quitting = false;
  bool closing = false;  // The client has closed, or the node is stopping, so nothing may block.
  bool may_be_gone = false;  // Its writes wait, in case its close is on the way.
  bool out_of_time = false;  // The node is about to exit, and might not answer a write.
  std::optional<Multi> multi;
  Watches watches;
};

}  // namespace varve::resp
