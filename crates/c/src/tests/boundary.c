// What the library promises, checked from C: boundary CHECK GATES CERTIFICATE_HASH TICKET [BODIES NEXT_TICKET]
// web/test/release.packaged.ts runs it against a real cluster. A call that blocks shows as a test that never ends.
#define _GNU_SOURCE
#include <assert.h>
#include <math.h>
#include <netdb.h>
#include <quayside.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define OK QUAYSIDE_STATUS_OK
#define IS(event, what) ((event).kind == QUAYSIDE_EVENT_KIND_##what)

static QuaysideAdmission admission;
static QuaysideEvent event;
static QuaysideFrame frame;
static atomic_bool is_resolving;

// Takes the C library's place: a name server that never answers.
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  (void)name, (void)service, (void)hints, (void)found;
  for (is_resolving = true;;) pause();
}

static void await(QuaysideClient *client, QuaysideEventKind kind) {
  for (QuaysideStatus status; (status = quayside_poll(client, &event)) != OK || event.kind != kind; usleep(1000))
    assert(status != QUAYSIDE_STATUS_ENDED);
}

static void no_call_waits_for_a_stuck_thread(void) {
  QuaysideClient *client = quayside_connect(&(QuaysideAdmission){"gate.invalid:4433", NULL, "ticket"}, false);
  while (!is_resolving) usleep(1000);
  assert(quayside_act(client, &(QuaysideIntent){0}, 0) == QUAYSIDE_STATUS_NOT_YET);
  assert(quayside_poll(client, &event) == QUAYSIDE_STATUS_NOT_YET);
  assert(quayside_frame(client, &frame) == OK && frame.body_count == 0 && frame.tick == 0);
  // More than the queue holds. It may be full for a moment, but not for good.
  for (int taken = 0, refused = 0; taken <= 10000;) {
    QuaysideStatus status = taken < 10000 ? quayside_view(client, &(QuaysideViewing){0}) : quayside_leave(client);
    assert(status == OK || status == QUAYSIDE_STATUS_BUSY);
    if (status == OK) taken++, refused = 0;
    else refused++, usleep(1000);
    assert(refused < 20000 && "the queue stays full");
  }
  quayside_free(client);
}

static void bad_arguments_are_refused(void) {
  assert(!quayside_connect(NULL, false) && !quayside_connect(&(QuaysideAdmission){0}, false));
  assert(!quayside_connect(&(QuaysideAdmission){admission.gates, "no hash", "ticket"}, false));
  assert(!quayside_connect(&(QuaysideAdmission){admission.gates, NULL, "\xff"}, false));
  QuaysideClient *client = quayside_connect(&(QuaysideAdmission){admission.gates, admission.certificates, "forged"}, false);
  QuaysideStatus statuses[] = {
      quayside_poll(NULL, &event), quayside_poll(client, NULL), quayside_frame(client, NULL),
      quayside_act(client, NULL, 0), quayside_act(client, &(QuaysideIntent){.pace = NAN}, 0),
      quayside_act(client, &(QuaysideIntent){.stance = 4}, 0), quayside_act(client, &(QuaysideIntent){.emote = 16}, 0),
      quayside_view(client, &(QuaysideViewing){.budget_kbit = 1}), quayside_follow(client, NULL, 1),
      quayside_stream(client, (uint8_t[1]){0}, 1), quayside_sample(client, 1, NULL),
      quayside_floor_under(client, 1, 1, 0, NULL), quayside_floor_under(client, NAN, 1, 0, &(float){0}),
      quayside_zone_at(client, 1, 1, 0, 0, NULL), quayside_zone_at(client, 1, 1, NAN, 0, &(QuaysideZone){0}),
      quayside_follow(client, (uint64_t[9]){0}, 9), quayside_cue(client, NULL, 0), quayside_renew(client, NULL),
      quayside_save_cues(NULL, 9, &(uint32_t){0}), quayside_save_cues(NULL, 0, NULL), quayside_recall_cues(NULL, 4),
      quayside_recall_cues((uint8_t[4]){0}, 4)};
  for (size_t i = 0; i < sizeof statuses / sizeof *statuses; i++) assert(statuses[i] == QUAYSIDE_STATUS_BAD_ARGUMENT);
  await(client, QUAYSIDE_EVENT_KIND_ENDED);
  assert(event.text_length > 0 && quayside_poll(client, &event) == QUAYSIDE_STATUS_ENDED);
  quayside_free(client), quayside_free(NULL);
}

static void a_panic_ends_only_the_session(void) {
  QuaysideClient *client = quayside_connect(&admission, false);
  await(client, QUAYSIDE_EVENT_KIND_CONNECTED);
  uint32_t body = event.body;
  uint64_t cluster = event.number;
  assert(quayside_inject_panic(client) == QUAYSIDE_STATUS_PANICKED);
  await(client, QUAYSIDE_EVENT_KIND_PANICKED);
  assert(strstr(event.text, "inject") && quayside_act(client, &(QuaysideIntent){0}, 0) == QUAYSIDE_STATUS_ENDED);
  quayside_free(client);

  client = quayside_connect(&admission, false);
  await(client, QUAYSIDE_EVENT_KIND_CONNECTED);
  assert(cluster != 0 && event.number == cluster);
  assert(event.body == body && quayside_leave(client) == OK);
  await(client, QUAYSIDE_EVENT_KIND_LEFT);
  quayside_free(client);
}

// Returns whether the frame has `bodies` bodies, some of them far.
static bool check_frame(QuaysideClient *client, uint32_t own, uint32_t bodies) {
  static bool seen[1 << 16];
  bool has_far = false;
  memset(seen, 0, sizeof seen);
  assert(quayside_frame(client, &frame) == OK);
  for (const QuaysideBody *body = frame.bodies; body < frame.bodies + frame.body_count; body++) {
    assert(body->id < sizeof seen && !seen[body->id] && isfinite(body->x + body->y + body->z));
    assert(body->layer != QUAYSIDE_LAYER_OWN || (body->id == own && body == frame.bodies));
    seen[body->id] = true, has_far |= body->layer == QUAYSIDE_LAYER_FAR;
  }
  return has_far && frame.body_count >= bodies && frame.bodies[0].layer == QUAYSIDE_LAYER_OWN && frame.block_count > 0;
}

// It acts in every frame. Once it sees everyone and has renewed its ticket it prints a line.
// Its gates are killed when the first ticket has expired.
static void every_input_is_answered_once_while_gates_die(uint32_t bodies, const char *next_ticket) {
  static bool answered[1 << 16];
  QuaysideClient *client = quayside_connect(&admission, true);
  assert(quayside_view(client, &(QuaysideViewing){.whole_crowd = 1}) == OK);
  await(client, QUAYSIDE_EVENT_KIND_CONNECTED);
  uint64_t own = event.body, asked = 0, answers = 0, first_after_return = UINT64_MAX, last_tick = 0;
  bool has_seen_all = false, plays_again = false;
  for (bool is_done = false; !is_done || answers < asked; usleep(33333)) {
    if (!is_done) assert(asked < sizeof answered && quayside_act(client, &(QuaysideIntent){.jump = 1}, asked++) == OK);
    while (quayside_poll(client, &event) == OK) {
      assert(event.kind < QUAYSIDE_EVENT_KIND_LEFT && !IS(event, UNKNOWN));
      if (IS(event, CONNECTED)) assert(event.body == own), first_after_return = has_seen_all ? asked : UINT64_MAX;
      if (IS(event, RENEW)) admission.ticket = next_ticket, assert(quayside_renew(client, &admission) == OK);
      if (!IS(event, ACCEPTED) && !IS(event, REFUSED)) continue;
      assert(event.request < asked && !answered[event.request]);
      answered[event.request] = true, answers++;
      if (IS(event, ACCEPTED) && event.request >= first_after_return) plays_again = true, last_tick = event.tick;
    }
    bool is_whole = check_frame(client, own, bodies);
    if (is_whole && admission.ticket == next_ticket && !has_seen_all)
      has_seen_all = true, puts("everyone is here"), fflush(stdout);
    is_done |= is_whole && plays_again && frame.tick >= last_tick;
  }
  float height;
  QuaysideZone zone;
  assert(quayside_floor_under(client, 100, 5, INFINITY, &height) == OK && height == 2);
  assert(quayside_floor_under(client, -1, 5, 0, &height) == OK && isnan(height));
  assert(quayside_zone_at(client, 100, 5, 2, 0, &zone) == OK && !strcmp(zone.name, "stage") && zone.admits == 2);
  assert(quayside_zone_at(client, 100, 5, 2, 1, &zone) == QUAYSIDE_STATUS_NOT_YET);
  assert(quayside_leave(client) == OK);
  await(client, QUAYSIDE_EVENT_KIND_LEFT);
  quayside_free(client);
}

int main(int argc, char **argv) {
  assert(argc >= 5);
  admission = (QuaysideAdmission){argv[2], argv[3], argv[4]};
  if (!strcmp(argv[1], "stuck")) no_call_waits_for_a_stuck_thread();
  else if (!strcmp(argv[1], "arguments")) bad_arguments_are_refused();
  else if (!strcmp(argv[1], "panic")) a_panic_ends_only_the_session();
  else every_input_is_answered_once_while_gates_die(atoi(argv[5]), argv[6]);
}
