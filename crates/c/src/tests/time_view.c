// Times the view against a real venue, for web/test/view.timed.ts, which says what it prints: time_view GATE HASH TICKET
#include <assert.h>
#include <math.h>
#include <quayside.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static double seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
  static struct { QuaysideBody body; int next_frame; } last[1 << 16];
  assert(argc == 4);
  QuaysideClient *client = quayside_connect(&(QuaysideAdmission){argv[1], argv[2], argv[3]}, false);
  quayside_view(client, &(QuaysideViewing){.whole_crowd = 1});
  QuaysideEvent event;
  while (quayside_poll(client, &event) != QUAYSIDE_STATUS_OK) usleep(1000);
  assert(event.kind == QUAYSIDE_EVENT_KIND_CONNECTED);
  for (int nth = 0; nth < 2400; nth++) {
    usleep(16000);
    QuaysideFrame frame;
    double began = seconds();
    quayside_frame(client, &frame);
    double cost = seconds() - began, longest = 0;
    for (const QuaysideBody *it = frame.bodies; it < frame.bodies + frame.body_count; it++) {
      QuaysideBody old = last[it->id & 0xffff].body;
      if (old.id == it->id && last[it->id & 0xffff].next_frame == nth)
        longest = fmax(longest, hypot(hypot(it->x - old.x, it->y - old.y), it->z - old.z));
      last[it->id & 0xffff].body = *it, last[it->id & 0xffff].next_frame = nth + 1;
    }
    QuaysideBody own = frame.body_count ? frame.bodies[0] : (QuaysideBody){0};
    printf("%.6f %.9f %.6f %.6f %u %.6f\n", began, cost, own.x, own.z, frame.body_count, longest);
    if (nth % 200 == 100) quayside_act(client, &(QuaysideIntent){.pace = 1.4f, .jump = 1}, 0);
    if (nth % 200 == 110) quayside_act(client, &(QuaysideIntent){0}, 0);
  }
  quayside_leave(client);
  while (quayside_poll(client, &event) != QUAYSIDE_STATUS_ENDED) usleep(1000);
  quayside_free(client);
}
