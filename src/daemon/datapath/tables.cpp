#include "daemon/datapath/tables.hpp"

#include <fcntl.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/check.hpp"
#include "daemon/sys/object.hpp"
#include "daemon/sys/sockets.hpp"
#include "filter/object.hpp"
#include "filter/stamps.hpp"

namespace holdfast::daemon {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Field, offset, size, is_signed)

namespace {

// Maps that no program reads. They are bound to the programs as labels, so that the next
// daemon finds them there. Their names and forms are the same in every version.
constexpr const char* kLayoutMap = "hf_layout";  // One value: the Layout, as JSON.
constexpr const char* kBuildMap = "hf_build";    // One u64: a hash of the filter's ELF file.
// One u64: the cookie of the daemon's network namespace. Releases up to 0.3.0 have none.
constexpr const char* kHomeMap = "hf_home";

constexpr const char* kTurnMap = "hf_turn";
constexpr const char* kGuardMap = "hf_guard";

// The label calls Settings::mark by another name. Release 0.2.0 would misread these tables if it
// took them over field by field. Finding no mark, it changes nothing and asks for a detach.
constexpr const char* kMark = "mark";
constexpr const char* kMarkInLabel = "socket_mark";

Layout with_setting_renamed(Layout layout, const char* from, const char* to) {
  Fields& settings = layout.at("hf_settings");
  if (const auto field = settings.extract(from)) settings[to] = field.mapped();
  return layout;
}

// A daemon older than 0.5.0 would drop Session::shifted, and such a socket would then get no input.
// The label shows it a `seq_shift` that takes in the next field too. So while any socket is
// shifted, it finds a value that does not fit and changes nothing.
constexpr const char* kSeqShift = "session.splice.seq_shift";
static_assert(offsetof(protocol::Splice, shift_in_use) ==
              offsetof(protocol::Splice, seq_shift) + sizeof(u32));

// A daemon up to 0.6.0 does not know Phase::early. The label shows it only that value's low byte.
constexpr const char* kPhase = "session.phase";
static_assert(static_cast<u8>(protocol::Phase::early) == static_cast<u8>(protocol::Phase::held));

Layout to_label(Layout layout) {
  layout.at("hf_sessions").at(kPhase).size = 1;
  layout.at("hf_sessions").at(kSeqShift).size += sizeof(u32);
  return with_setting_renamed(std::move(layout), kMark, kMarkInLabel);
}

Layout from_label(Layout label) {
  Fields& entry = label.at("hf_sessions");
  if (entry.contains("session.splice.shift_in_use")) entry.at(kSeqShift).size -= sizeof(u32);
  if (entry.contains("session.early.until")) entry.at(kPhase).size = sizeof(protocol::Phase);
  return with_setting_renamed(std::move(label), kMarkInLabel, kMark);
}

u64 own_build() {
  const auto elf = filter::object();
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(elf.data()), elf.size()});
}

UniqueFd duplicate(int fd) {
  return UniqueFd(check(fcntl(fd, F_DUPFD_CLOEXEC, 3), "duplicating a descriptor"));
}

std::vector<bpf_map*> shared_maps(const Object& object) {
  std::vector<bpf_map*> maps;
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, object.get()) {
    if (!bpf_map__is_internal(map)) maps.push_back(map);
  }
  return maps;
}

std::string kernel_name(const bpf_map* map) {
  return std::string(bpf_map__name(map)).substr(0, BPF_OBJ_NAME_LEN - 1);
}

constexpr u32 kMib = 1U << 20;
constexpr u32 kChunksPerMib = kMib / filter::kChunkBytes;
constexpr u32 kBlocksPerMib = kMib / 4 / filter::kBlockBytes;

u64 entries_in(const Map& map) {
  u64 entries = 0;
  map.scan([&](const std::byte*, const std::byte*, u32 count) { entries += count; });
  return entries;
}

std::map<std::string, u32> entries_for(const Sizes& sizes) {
  const u32 chunks = sizes.input_copy_mib * kChunksPerMib;
  const auto reserve = static_cast<u32>(sizes.reserved_copy_bytes() / filter::kChunkBytes);
  return {{"hf_sessions", sizes.sessions},
          {"hf_leftovers", sizes.sessions},
          {"hf_roll", sizes.sessions},
          {"hf_outbound", sizes.sessions},
          {"hf_shortlist", sizes.sessions + filter::kSpareLines},
          {"hf_openings", sizes.handshakes},
          {"hf_askers", std::max(sizes.sessions / 4, 1U << 14)},
          {"hf_chunks", chunks + reserve},
          // A small map of this kind loses entries early, since each CPU sets some aside.
          {"hf_copies", std::max(std::min(sizes.sessions, chunks), 1U << 14)},
          // These are on top of the chunks, which can have the whole setting.
          {"hf_slots", std::min(chunks / 8, filter::kMaxSlots)},
          {"hf_blocks", sizes.input_copy_mib * kBlocksPerMib}};
}

Object open_sized(const Sizes& sizes) {
  const std::map<std::string, u32> entries = entries_for(sizes);
  Object object = open_object(filter::object());
  for (bpf_map* map : shared_maps(object)) {
    if (const auto size = entries.find(kernel_name(map)); size != entries.end()) {
      bpf_map__set_max_entries(map, size->second);
    }
  }
  return object;
}

std::optional<Map> map_named(const Program& program, std::string_view name) {
  for (Map& map : program.maps()) {
    if (map.name() == name) return std::move(map);
  }
  return std::nullopt;
}

Map make_label(const char* name, const void* value, std::size_t size) {
  Map map = Map::create(BPF_MAP_TYPE_ARRAY, name, sizeof(u32), size, 1);
  const u32 first = 0;
  map.write(&first, value);
  return map;
}

}  // namespace

bool is_ours(const Program& program) {
  return program.name().starts_with("hf_") && map_named(program, kLayoutMap);
}

bool is_this_build(const Program& program) {
  const auto label = map_named(program, kBuildMap);
  return label && label->find<u64>(u32{0}) == own_build();
}

u32 generation_of(const Program& program) {
  return map_named(program, kLayoutMap).value().info().id;
}

bool is_from_elsewhere(const Program& program) {
  const auto home = map_named(program, kHomeMap);
  return home && home->find<u64>(u32{0}) != own_namespace();
}

bool is_dormant(const Program& program) {
  if (!is_ours(program)) return false;
  if (is_from_elsewhere(program)) return true;
  const auto turn = map_named(program, kTurnMap);
  return turn && filter::generation_in(Turn(*turn).read()) != generation_of(program);
}

Tables Tables::create(const Sizes& sizes, const Tables* predecessor) {
  const Object object = open_sized(sizes);
  for (const char* name : {kTurnMap, kGuardMap, "hf_pages", "hf_listeners", "hf_least_mss",
                           "hf_exits", "hf_own_sockets", "hf_witnesses"}) {
    if (!predecessor || !predecessor->maps_.contains(name)) continue;
    check(bpf_map__reuse_fd(bpf_object__find_map_by_name(object.get(), name),
                            (*predecessor)[name].fd()),
          "reusing {}", name);
  }
  load_object(object, {});
  Tables tables;
  for (const bpf_map* map : shared_maps(object)) {
    tables.maps_.emplace(kernel_name(map), duplicate(bpf_map__fd(map)));
  }
  tables.layout_ = own_layout();
  tables.note_chunks(0);
  const std::string text = nlohmann::json(to_label(tables.layout_)).dump();
  tables.maps_.emplace(kLayoutMap, make_label(kLayoutMap, text.data(), text.size()));
  if (!predecessor) tables.turn().write(filter::turn_of(tables.generation()));
  return tables;
}

Tables Tables::of(const Program& program) {
  Tables tables;
  for (Map& map : program.maps()) {
    const std::string name = map.name();
    if (name != kBuildMap && name != kHomeMap && name.starts_with("hf_"))
      tables.maps_.emplace(name, std::move(map));
  }
  const Map& label = tables[kLayoutMap];
  std::string text(label.info().value_size, '\0');
  const u32 first = 0;
  label.read(&first, text.data());
  tables.layout_ = from_label(nlohmann::json::parse(text).get<Layout>());
  return tables;
}

bool Tables::has_own_layout() const {
  return layout_ == own_layout() && settings().layout_version == filter::kLayoutVersion;
}

bool Tables::fit(const Sizes& sizes) const {
  if (!has_own_layout()) return false;
  const Object object = open_sized(sizes);
  return std::ranges::all_of(shared_maps(object), [&](const bpf_map* wanted) {
    const auto found = maps_.find(kernel_name(wanted));
    if (found == maps_.end()) return false;
    const bpf_map_info& map = found->second.info();
    return map.type == bpf_map__type(wanted) && map.key_size == bpf_map__key_size(wanted) &&
           map.value_size == bpf_map__value_size(wanted) &&
           map.max_entries == bpf_map__max_entries(wanted);
  });
}

u32 Tables::input_copy_mib() const {
  return (*this)["hf_blocks"].info().max_entries / kBlocksPerMib;
}

void Tables::note_chunks(protocol::i64 taken) const {
  (*this)["hf_unreserved"].put(u32{0}, (protocol::i64{input_copy_mib()} * kChunksPerMib) - taken);
}

bool Tables::would_input_fit(const Sizes& sizes) const {
  const std::map<std::string, u32> room = entries_for(sizes);
  if (sizes.input_copy_mib >= input_copy_mib() &&
      room.at("hf_chunks") >= (*this)["hf_chunks"].info().max_entries) {
    return true;
  }
  u64 chunks = entries_in((*this)["hf_chunks"]);
  if (has("hf_slots")) {
    (*this)["hf_slots"].for_each<u32, filter::Slot>([&](u32 index, const filter::Slot& slot) {
      if (slot.session_id != 0 && index >= room.at("hf_slots")) ++chunks;
    });
  }
  return chunks <= room.at("hf_chunks") && entries_in((*this)["hf_blocks"]) <= room.at("hf_blocks");
}

UniqueFd Tables::load_unbound(const std::string& name) const {
  const Object object = open_object(filter::object());
  for (bpf_map* map : shared_maps(object)) {
    check(bpf_map__reuse_fd(map, (*this)[kernel_name(map)].fd()), "reusing {}", kernel_name(map));
  }
  load_object(object, name);
  UniqueFd fd =
      duplicate(bpf_program__fd(bpf_object__find_program_by_name(object.get(), name.c_str())));
  const u64 home = own_namespace();
  check(bpf_prog_bind_map(fd.get(), make_label(kHomeMap, &home, sizeof home).fd(), nullptr),
        "labelling {}", name);
  return fd;
}

// Sockets outlive tables, so it must not keep the large ones.
Program Tables::load_guard(const std::string& name) const { return Program(load_unbound(name)); }

Program Tables::load(const std::string& name) const {
  UniqueFd fd = load_unbound(name);
  // Any one program then leads to every map, even those that it does not use.
  const auto bind = [&](const Map& map) {
    check(bpf_prog_bind_map(fd.get(), map.fd(), nullptr), "binding {} to {}", map.name(), name);
  };
  for (const auto& [map_name, map] : maps_) bind(map);
  const u64 build = own_build();
  bind(make_label(kBuildMap, &build, sizeof build));
  return Program(std::move(fd));
}

const Map& Tables::operator[](const std::string& name) const {
  const auto found = maps_.find(name);
  if (found == maps_.end()) fail("the filter has no map {}", name);
  return found->second;
}

template <typename Value>
Value Tables::read_converted(const std::string& name, u32 index) const {
  const Map& map = (*this)[name];
  std::vector<std::byte> stored(map.info().value_size);
  map.read(&index, stored.data());
  Value value{};
  Converter(layout_.at(name), own_layout().at(name))(stored.data(), &value);
  return value;
}

filter::Settings Tables::settings() const {
  return read_converted<filter::Settings>("hf_settings", 0);
}

filter::Service Tables::service(u32 index) const {
  return read_converted<filter::Service>("hf_services", index);
}

// The kernel gives no two living maps the same id.
u32 Tables::generation() const { return (*this)[kLayoutMap].info().id; }

Turn Tables::turn() const { return Turn((*this)[kTurnMap]); }

std::optional<protocol::Session> Tables::find(const Flow& flow, u64 id) const {
  const auto entry = (*this)["hf_sessions"].find<filter::Entry>(flow, BPF_F_LOCK);
  if (!entry || entry->session.facts.id != id) return std::nullopt;
  return entry->session;
}

void Tables::for_each_session(const std::function<void(const filter::Entry&)>& visit) const {
  (*this)["hf_sessions"].for_each<Flow, filter::Entry>(
      [&](const Flow&, const filter::Entry& entry) { visit(entry); }, BPF_F_LOCK);
}

void Tables::for_each_converted(const std::function<void(const filter::Entry&)>& visit) const {
  const Converter convert(layout_.at("hf_sessions"), own_layout().at("hf_sessions"));
  const std::size_t stride = (*this)["hf_sessions"].info().value_size;
  (*this)["hf_sessions"].scan([&](const std::byte* /*keys*/, const std::byte* values, u32 count) {
    for (u32 i = 0; i < count; ++i) {
      filter::Entry entry{};
      convert(values + i * stride, &entry);
      visit(entry);
    }
  });
}

bool Tables::is_active_owner(u64 cookie) const {
  const auto caller = (*this)["hf_callers"].find<filter::Caller>(cookie);
  return caller && caller->role == filter::Role::owner;
}

Counters Tables::counters() const {
  Counters totals{};
  std::vector<u64> by_cpu(libbpf_num_possible_cpus());
  for (u32 i = 0; i < totals.size(); ++i) {
    if ((*this)["hf_counters"].read(&i, by_cpu.data())) {
      totals[i] = std::reduce(by_cpu.begin(), by_cpu.end());
    }
  }
  const auto add = [&](filter::Counter counter, filter::GuardSlot slot) {
    totals.at(static_cast<u32>(counter)) += (*this)[kGuardMap].find<u64>(slot).value_or(0);
  };
  add(filter::Counter::drop_unfiltered, filter::GuardSlot::unfiltered);
  add(filter::Counter::drop_translated, filter::GuardSlot::translated);
  return totals;
}

}  // namespace holdfast::daemon
