#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "net/descriptor.h"

namespace varve::transfer {

// Where rows go. A file is written as PATH.partial, under a lock, and takes its name only in
// Finish, so a file with that name is always whole. Its calls block, and SIGPIPE must be ignored.
class Output {
 public:
  // "-" is standard output. A symbolic link stands for its target. Devices, pipes and descriptors
  // such as /dev/stdout are written in place.
  static Result<Output> Open(const std::string& path);
  Output(Output&&) = default;
  ~Output();

  // A pipe that nobody reads any more is no error: it becomes closed().
  Status Write(std::string_view bytes);
  Status Finish();

  bool closed() const { return closed_; }
  bool in_place() const { return partial_path_.empty(); }
  bool terminal() const { return isatty(file_.number()) != 0; }
  bool regular_file() const;
  // Where in a regular file the next write goes.
  uint64_t offset() const;

 private:
  Output(std::string path, std::string partial_path, Descriptor file)
      : path_(std::move(path)), partial_path_(std::move(partial_path)), file_(std::move(file)) {}

  static Result<Output> OpenPartial(const std::string& path);

  std::string path_;
  std::string partial_path_;  // Empty if it is written in place.
  Descriptor file_;
  bool closed_ = false;
};

}  // namespace varve::transfer
