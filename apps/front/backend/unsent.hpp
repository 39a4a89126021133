// Notes the steps that have been taken and not sent, so that the front's crash does not put them in
// doubt. A note that is lost or overwritten only makes a doubt. The file is never synced, because
// Step::may_repeat() covers a reboot.
#pragma once

#include <filesystem>

#include "holdfast/steps.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::front {

class Unsent {
 public:
  explicit Unsent(const std::filesystem::path& file);

  [[nodiscard]] bool may_have_been_sent(const Step& step) const;
  // Only for a step that no delivery has sent.
  void note(const Step& step) const;
  // Before it is sent. Throws if the note may have stayed.
  void clear(const Step& step) const;

 private:
  struct Note {
    std::uint64_t connection = 0;
    std::uint64_t sequence = 0;
    std::uint64_t deliveries = 0;
    std::uint64_t unused = 0;  // No note crosses a page, so each is written whole.

    bool operator==(const Note&) const = default;
  };

  static off_t place_of(const Step& step);
  [[nodiscard]] bool has(const Step& step, unsigned deliveries) const;

  UniqueFd file_;
};

}  // namespace holdfast::front
