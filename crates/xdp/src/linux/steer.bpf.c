// Runs in the card's driver. It copies each QUIC packet of an open connection, with the time, into the inbox of the
// thread that its connection id names. All else goes on to the kernel: handshakes, fragments, and what finds no room.
//
// After a change, run `tools/build-xdp`, and commit steer.bpf.o too.

typedef unsigned char u8;
typedef unsigned short u16;
typedef unsigned int u32;
typedef unsigned long long u64;

// From <linux/bpf.h>, whose numbers never change.
enum { XDP_DROP = 1, XDP_PASS = 2 };
enum { MAP_HASH = 1, MAP_ARRAY_OF_MAPS = 12, MAP_RINGBUF = 27 };
struct xdp_md {
  u32 data, data_end;
};
static void *(*const map_lookup_elem)(void *map, const void *key) = (void *)1;
static u64 (*const ktime_get_ns)(void) = (void *)5;
static void *(*const ringbuf_reserve)(void *ring, u64 bytes, u64 flags) = (void *)131;
static void (*const ringbuf_submit)(void *record, u64 flags) = (void *)132;
static void (*const ringbuf_discard)(void *record, u64 flags) = (void *)133;
static long (*const xdp_load_bytes)(struct xdp_md *packet, u32 from, void *to, u32 bytes) = (void *)189;

#define SECTION(name) __attribute__((section(name), used))
#define NUMBER(name, value) int (*name)[value]

// An IPv4 address is written as IPv6 writes it: ::ffff:a.b.c.d.
struct address {
  u32 words[4];
};

// As `Arrival` in inbox.rs. The packet follows it.
struct arrival {
  u64 monotonic_ns;
  struct address from, to;
  u16 port, bytes;
  u32 unused;
};

// Set when it is loaded.
const volatile u16 PORT = 0;
const volatile u8 THREADS = 1;

// The gate's own. A machine may also pass on packets for the same port of another.
struct {
  NUMBER(type, MAP_HASH);
  NUMBER(max_entries, 64);
  struct address *key;
  u8 *value;
} addresses SECTION(".maps");

struct inbox {
  NUMBER(type, MAP_RINGBUF);
  NUMBER(max_entries, 4096);
};

struct {
  NUMBER(type, MAP_ARRAY_OF_MAPS);
  NUMBER(max_entries, 256);
  u32 *key;
  struct inbox *values[];
} inboxes SECTION(".maps");

enum { ETHERNET = 14, IPV4 = 20, IPV6 = 40, UDP = 8, UDP_PROTOCOL = 17, LONG_HEADER = 0x80 };
// The kernel must know a record's size beforehand. Nearly all that players send is short.
enum { SHORT = 136, LONG = 1472 };

static __attribute__((always_inline)) u16 big_endian(const u8 *at) { return at[0] << 8 | at[1]; }

static __attribute__((always_inline)) int deliver(struct xdp_md *packet, void *inbox, struct arrival *head, u32 at,
                                                  u64 bytes, const u32 room) {
  struct arrival *record = ringbuf_reserve(inbox, sizeof *record + room, 0);
  if (!record)
    return XDP_PASS;
  *record = *head;
  // Or the compiler checks a copy, and the kernel does not see that this is within bounds.
  asm volatile("" : "+r"(bytes));
  if (bytes < 1 || bytes > room || xdp_load_bytes(packet, at, record + 1, bytes)) {
    ringbuf_discard(record, 0);
    return XDP_PASS;
  }
  ringbuf_submit(record, 0);
  return XDP_DROP;
}

// The UDP checksum is not looked at, as QUIC's own tag is the stronger.
static __attribute__((always_inline)) int steer_udp(struct xdp_md *packet, struct arrival *head, const u32 at) {
  const u8 *udp = (const u8 *)(long)packet->data + at, *quic = udp + UDP;
  if (quic + 2 > (const u8 *)(long)packet->data_end || big_endian(udp + 2) != PORT || quic[0] & LONG_HEADER)
    return XDP_PASS;
  const u16 bytes = big_endian(udp + 4) - UDP;
  // As `Share` in the transport's port.rs has it.
  const u32 thread = quic[1] % (u32)THREADS;
  head->port = big_endian(udp);
  head->bytes = bytes;
  void *inbox = map_lookup_elem(&inboxes, &thread);
  if (!inbox || bytes > LONG || !map_lookup_elem(&addresses, &head->to) || map_lookup_elem(&addresses, &head->from))
    return XDP_PASS;
  head->monotonic_ns = ktime_get_ns();
  return bytes <= SHORT ? deliver(packet, inbox, head, at + UDP, bytes, SHORT)
                        : deliver(packet, inbox, head, at + UDP, bytes, LONG);
}

SECTION("xdp") int steer(struct xdp_md *packet) {
  const u8 *frame = (const u8 *)(long)packet->data, *end = (const u8 *)(long)packet->data_end, *ip = frame + ETHERNET;
  struct arrival head = {};
  if (ip + IPV4 > end)
    return XDP_PASS;
  const u16 kind = big_endian(frame + 12);
  const int is_fragment = big_endian(ip + 6) & 0x3fff;
  // Senders that cannot be, such as loopback, are left for the kernel to refuse. Or the gate would answer them.
  const int is_martian = ip[12] == 0 || ip[12] == 127 || ip[12] >= 224;
  if (kind == 0x0800 && ip[0] == 0x45 && ip[9] == UDP_PROTOCOL && !is_fragment && !is_martian) {
    head.from.words[2] = head.to.words[2] = __builtin_bswap32(0xffff);
    head.from.words[3] = *(const u32 *)(ip + 12);
    head.to.words[3] = *(const u32 *)(ip + 16);
    return steer_udp(packet, &head, ETHERNET + IPV4);
  }
  // So are link-local ones, as only the kernel can say to which link they belong.
  if (kind == 0x86dd && ip + IPV6 <= end && ip[6] == UDP_PROTOCOL && ip[8] != 0 && ip[8] < 0xfe) {
    head.from = *(const struct address *)(ip + 8);
    head.to = *(const struct address *)(ip + 24);
    return steer_udp(packet, &head, ETHERNET + IPV6);
  }
  return XDP_PASS;
}

char LICENSE[] SECTION("license") = "Apache-2.0";
