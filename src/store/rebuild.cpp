#include "store/rebuild.hpp"

namespace holdfast::store {
namespace {

class Builder {
 public:
  Builder(SavedSession& session, const Entry& last, const PieceSource& pieces, Cipher& cipher)
      : session_(session), last_(last), pieces_(pieces), cipher_(cipher) {}

  bool apply(const ParsedEntry& parsed) {
    const Entry& entry = parsed.entry;
    image_ = (entry.flags & kImage) != 0;
    if (image_) {
      session_.image = {parsed.sequence, entry.input_end, entry.output_end, parsed.key};
    }
    if (entry.input_begin < input_begin_ || entry.output_begin < output_begin_) return false;
    input_begin_ = entry.input_begin;
    output_begin_ = entry.output_begin;
    session_.input.drop_before(entry.input_begin);
    session_.output.drop_before(entry.output_begin);
    if ((entry.flags & kHasExtras) != 0) session_.extras.clear();
    if (!apply_sections(parsed.sections)) return false;
    if (entry.state_size != ParsedEntry::kSameSize) {
      if (entry.state_size > state_.size()) return false;
      state_.resize(entry.state_size);
    }
    session_.version = entry.version;
    session_.flags = entry.flags & ~kEntryFlags;
    session_.timer_ms = entry.timer_ms;
    session_.logged_input = entry.input_end;
    session_.logged_output = {entry.output_begin, entry.output_end};
    return entry.input_begin <= entry.input_end && session_.input.end() == entry.input_end &&
           entry.output_begin <= entry.output_end && session_.output.end() == entry.output_end;
  }

  void finish() { session_.state = SavedState(std::move(state_), std::move(changed_)); }

 private:
  bool apply_sections(std::string_view sections) {
    while (sections.size() >= sizeof(SectionHeader)) {
      const auto section = load<SectionHeader>(sections);
      const std::string_view bytes = sections.substr(sizeof section, section.length);
      if (bytes.size() != section.length) return false;
      sections.remove_prefix(sizeof section + bytes.size());
      if (section.tag >= kFirstExtra) {
        session_.extras[section.tag] = bytes;
      } else if (section.tag > kInPiece ? !put_piece(section, bytes)
                                        : !put(section.tag, section.offset, bytes)) {
        return false;
      }
    }
    return sections.empty();
  }

  bool put(std::uint32_t part, std::uint64_t offset, std::string_view bytes) {
    if (part == kState) {
      if (offset > state_.size()) return false;
      state_.replace(offset, bytes.size(), bytes);
      if (!image_) changed_.add({offset, offset + bytes.size()});
      return true;
    }
    StreamWindow& stream = part == kInput ? session_.input : session_.output;
    if ((part != kInput && part != kOutput) || offset != stream.end()) return false;
    // Most of a busy session's bytes are dropped by a later entry, and need no copy.
    const std::uint64_t end = offset + bytes.size();
    if (end <= (part == kInput ? last_.input_begin : last_.output_begin)) {
      stream.drop_before(end);
    } else {
      stream.append(bytes);
    }
    return true;
  }

  bool put_piece(const SectionHeader& section, std::string_view reference) {
    if (!image_ || reference.size() != sizeof(Place)) return false;
    Piece piece{.part = section.tag - kInPiece, .place = load<Place>(reference)};
    std::string bytes;
    const PieceContext context{session_.id, piece.part, section.offset};
    if (!read_piece(pieces_, piece.place, session_.image.key, context, cipher_, bytes))
      return false;
    piece.range = {section.offset, section.offset + bytes.size()};
    session_.image.pieces.push_back(piece);
    return put(piece.part, section.offset, bytes);
  }

  SavedSession& session_;
  const Entry& last_;
  const PieceSource& pieces_;
  Cipher& cipher_;
  bool image_ = false;
  std::uint64_t input_begin_ = 0;  // As the entry before had them.
  std::uint64_t output_begin_ = 0;
  std::string state_;
  RangeSet changed_;
};

}  // namespace

bool read_piece(const PieceSource& pieces, const Place& place, KeyId key,
                const PieceContext& context, Cipher& cipher, std::string& out) {
  out.clear();
  pieces.read(place, out);
  if (!is_piece(place, out)) return false;
  return key == kNoKey || cipher.decrypt(std::exchange(out, {}), bytes_of(context), out);
}

bool rebuild(SavedSession& session, std::span<const ParsedEntry> entries, const PieceSource& pieces,
             Cipher& cipher) {
  Builder builder(session, entries.back().entry, pieces, cipher);
  for (const ParsedEntry& entry : entries) {
    if (!builder.apply(entry)) return false;
  }
  builder.finish();
  return true;
}

}  // namespace holdfast::store
