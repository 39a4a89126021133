#include "store/batch.hpp"

#include "store/run_reader.hpp"

namespace holdfast::store {
namespace {

// Fewer bytes than this cost less to repeat in each image than to move and to erase.
constexpr std::size_t kShortestPiece = 512;
// Most rows are soon erased, so a few new ones are not worth a sync of the pieces.
constexpr std::size_t kShortestFirstPage = std::size_t{8} << 10;

template <typename T>
std::string_view bytes_of_all(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

Range range_of(const StreamWindow& stream) { return {stream.begin(), stream.end()}; }

}  // namespace

BatchEncoder::Cost BatchEncoder::add_changes(SavedSession& session) {
  begin_entry(session, false);
  const Part state{kState, {0, session.state.size()}, session.state.view()};
  for (const Range& range : session.state.since_entry()) add_bytes(state, range);
  const auto add_tail = [this](std::uint32_t tag, const StreamWindow& stream, std::uint64_t from) {
    add_bytes({tag, range_of(stream), stream.view()},
              {std::max(from, stream.begin()), stream.end()});
  };
  add_tail(kInput, session.input, session.logged_input);
  add_tail(kOutput, session.output, session.logged_output.end);
  return end_entry(session, false);
}

BatchEncoder::Cost BatchEncoder::add_image(SavedSession& session, std::uint64_t sequence) {
  begin_entry(session, true);
  const SavedSession::Image& before = session.image;
  const Range new_input{before.input_end, session.input.end()};
  const Range new_output{before.output_end, session.output.end()};
  // Most of a first state stays as it is, so it does not go through the log on its way to a piece.
  const bool is_short_page = session.has(kRowPage) && session.state.size() < kShortestFirstPage;
  if (before.sequence == 0 && !is_short_page) session.state.logged(true);
  pieces_.clear();
  for (const Part& part :
       {Part{kState, {0, session.state.size()}, session.state.view(), session.state.since_image()},
        Part{kInput, range_of(session.input), session.input.view(), {&new_input, 1}},
        Part{kOutput, range_of(session.output), session.output.view(), {&new_output, 1}}}) {
    add_whole_part(part, before);
  }
  session.image.sequence = sequence;
  session.image.input_end = session.input.end();
  session.image.output_end = session.output.end();
  session.image.key = cipher_.keys().current();
  session.image.pieces = pieces_;
  session.has_logged_image = true;
  return end_entry(session, true);
}

std::size_t BatchEncoder::write_image(SavedSession& session, std::uint64_t sequence,
                                      std::uint32_t salt, std::string& out) {
  const std::size_t first_section = sections_.size();
  const Cost cost = add_image(session, sequence);
  Entry& entry = entries_.back().entry;
  entry.checksum = salt;
  out.reserve(cost.logged + Cipher::kOverhead);
  out.append(bytes_of(entry)).append(bytes_of(session.origin));
  append_sections(std::span(sections_).subspan(first_section), out);
  entries_.pop_back();
  sections_.resize(first_section);
  return cost.logged + cost.moved;
}

void BatchEncoder::add_shelf(std::uint64_t id, const ShelfName& name) {
  entries_.push_back({.entry = {.flags = kNamesShelf, .session = id}});
  add_section({.tag = kShelfIndex, .bytes = bytes_of(name)});
}

void BatchEncoder::add_forgotten(std::uint64_t id) {
  entries_.push_back({.entry = {.flags = kForgotten, .session = id}});
}

void BatchEncoder::begin_entry(SavedSession& session, bool image) {
  const bool with_extras = image || session.extras_changed;
  const Entry entry{
      .flags = session.flags | (image ? kImage : 0) | (with_extras ? kHasExtras : 0),
      .session = session.id,
      .input_end = session.input.end(),
      .input_begin = session.input.begin(),
      .output_begin = session.output.begin(),
      .output_end = session.output.end(),
      .timer_ms = session.timer_ms,
      .state_size = static_cast<std::uint32_t>(session.state.size()),
      .version = session.version,
  };
  entries_.push_back({entry, image ? &session.origin : nullptr});
  cost_ = {.logged = sizeof entry + (image ? sizeof(Origin) : 0)};
  if (!with_extras) return;
  for (const auto& [tag, bytes] : session.extras) add_section({.tag = tag, .bytes = bytes});
}

BatchEncoder::Cost BatchEncoder::end_entry(SavedSession& session, bool image) {
  session.state.logged(image);
  session.extras_changed = false;
  session.logged_input = session.input.end();
  session.logged_output = range_of(session.output);
  return cost_;
}

void BatchEncoder::add_section(const PlannedSection& section) {
  sections_.push_back(section);
  ++entries_.back().section_count;
  cost_.logged +=
      sizeof(SectionHeader) + (section.place.length > 0 ? sizeof(Place) : section.bytes.size());
}

void BatchEncoder::add_bytes(const Part& part, Range range) {
  if (range.begin < range.end) add_section({part.tag, range.begin, part.at(range)});
}

void BatchEncoder::add_piece(const Piece& piece) {
  pieces_.push_back(piece);
  add_section({.tag = piece.part + kInPiece, .offset = piece.range.begin, .place = piece.place});
}

// No dead byte stays in a piece. A clear one is cut down where it lies, and any other is dropped.
void BatchEncoder::add_whole_part(const Part& part, const SavedSession::Image& before) {
  std::uint64_t done = part.range.begin;
  const auto keep = [&](const Piece& piece) {
    add_between_pieces(part, {done, piece.range.begin});
    add_piece(piece);
    done = piece.range.end;
  };
  for (const Piece& piece : before.pieces) {
    if (piece.part != part.tag) continue;
    const bool is_usable = !piece.is_damaged && before.key == cipher_.keys().current();
    Range dead = piece.in_file();
    part.for_each_unchanged(piece.range, [&](Range live) {
      if (is_usable && live == piece.range) {
        keep(piece);
        dead = {};
      } else if (is_usable && before.key == kNoKey && live.size() >= kShortestPiece) {
        const Place place{piece.place.offset + live.begin - piece.range.begin,
                          static_cast<std::uint32_t>(live.size()), checksum(part.at(live))};
        keep({.part = part.tag, .range = live, .place = place});
        space_.drop({std::exchange(dead.begin, range_of(place).end), place.offset});
      }
    });
    space_.drop(dead);
  }
  add_between_pieces(part, {done, part.range.end});
}

void BatchEncoder::add_between_pieces(const Part& part, Range range) {
  std::uint64_t done = range.begin;
  part.for_each_unchanged(range, [&](Range rest) {
    for (std::uint64_t begin = rest.begin; begin + kShortestPiece <= rest.end; begin = done) {
      const Range moved{begin, std::min(rest.end, begin + kLongestPiece)};
      const PieceContext context{entries_.back().entry.session, part.tag, begin};
      add_bytes(part, {done, begin});
      add_piece({.part = part.tag,
                 .range = moved,
                 .place = space_.add(part.at(moved), context, cipher_)});
      cost_.moved += moved.size();
      done = moved.end;
    }
  });
  add_bytes(part, {done, range.end});
}

void BatchEncoder::append_sections(std::span<const PlannedSection> sections, std::string& out) {
  for (const PlannedSection& section : sections) {
    const auto bytes = section.place.length > 0 ? bytes_of(section.place) : section.bytes;
    const SectionHeader ahead{section.tag, static_cast<std::uint32_t>(bytes.size()),
                              section.offset};
    out.append(bytes_of(ahead)).append(bytes);
  }
}

void BatchEncoder::append_payload(const BatchHeader& header, PlannedEntry& planned,
                                  std::span<const PlannedSection> sections, std::string& head) {
  Entry& entry = planned.entry;
  entry.payload_offset = head.size();
  const std::string_view origin = planned.origin != nullptr ? bytes_of(*planned.origin) : "";
  head.append(origin);
  append_sections(sections, head);
  if (header.key != kNoKey) {
    cipher_.encrypt(head, entry.payload_offset + origin.size(),
                    bytes_of(entry_context(header, entry, origin)));
  }
  entry.payload_length = static_cast<std::uint32_t>(head.size() - entry.payload_offset);
  entry.checksum = checksum_of(entry, std::string_view(head).substr(entry.payload_offset));
}

void BatchEncoder::encode(BatchHeader& header, std::string_view records, std::string& head) {
  header.format = std::max(header.format, kFormat);
  header.predecessor = header.checksum;
  header.opening = cipher_.salt();
  header.key = cipher_.keys().current();
  header.entry_count = static_cast<std::uint32_t>(entries_.size());
  header.previous_count = static_cast<std::uint32_t>(previous_ids_.size());
  header.previous_checksum = checksum(bytes_of_all(previous_ids_));
  head.assign(sizeof header + (entries_.size() * sizeof(Entry)), '\0');
  head.append(bytes_of_all(previous_ids_));

  previous_ids_.clear();
  checksums_.clear();
  std::span sections(sections_);
  std::size_t slot = sizeof header;
  for (PlannedEntry& planned : entries_) {
    append_payload(header, planned, sections.first(planned.section_count), head);
    sections = sections.subspan(planned.section_count);
    std::memcpy(&head[slot], &planned.entry, sizeof(Entry));
    slot += sizeof(Entry);
    checksums_.push_back(planned.entry.checksum);
    previous_ids_.push_back(planned.entry.session);
  }
  entries_.clear();
  sections_.clear();

  header.records_offset = head.size();
  header.records_length = records.size();
  RunReader reader({.end = header.records_end}, header.store_id, records);
  while (const auto record = reader.next()) checksums_.push_back(record->header.checksum);
  header.summary_checksum = checksum(bytes_of_all(checksums_));
  if (header.key != kNoKey) header.tag = cipher_.sign(header.sequence, signed_part(header));
  header.checksum = checksum_of(header);
  std::memcpy(head.data(), &header, sizeof header);
}

}  // namespace holdfast::store
