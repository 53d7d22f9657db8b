using System;
using System.Text;

namespace Quayside
{
    /// <summary>
    /// One player. No call waits for the network, and only those that take or give a string allocate.
    /// Any thread may use it, but only one at a time.
    /// </summary>
    public sealed unsafe class Client : IDisposable
    {
        readonly Handle handle;
        Frame frame;

        // `renews` gains a way back in after the first ticket has expired. Off, because the client would wait for a
        // game that never answers. Turn it on if the game can ask its login service again. No gain was measured. See
        // journal/a-client-for-game-engines.md for the library; no page is on this alone.
        /// <summary>Starts to join. The first event says how it went.</summary>
        /// <param name="gates">Each is host:port.</param>
        /// <param name="certificates">The hashes of self-signed certificates, if the gates have those.</param>
        /// <param name="renews">Whether the game answers <see cref="EventKind.Renew"/>, so that the ticket may expire.</param>
        public Client(string[] gates, string ticket, string[] certificates = null, bool renews = false)
        {
            fixed (byte* g = Utf8(gates), c = Utf8(certificates), t = Utf8(ticket))
            {
                var admission = new Admission { Gates = g, Certificates = c, Ticket = t };
                handle = new Handle(Native.quayside_connect(&admission, (byte)(renews ? 1 : 0)));
            }
            if (handle.IsInvalid)
                throw new ArgumentException("A client needs a gate and a ticket, and a certificate's hash has 64 hex digits.");
        }

        /// <summary>Takes the newest picture. All that follows, down to the blocks, is as of the last call.</summary>
        public Status Update()
        {
            fixed (Frame* into = &frame) return Native.quayside_frame(handle, into);
        }

        /// <summary>The clock that all players share: ticks, 30 to the second. 0 until it is known.</summary>
        public double Tick => frame.Tick;
        public float SizeX => frame.SizeX;
        public float SizeY => frame.SizeY;
        public int BodyCount => (int)frame.BodyCount;
        public int BlockCount => (int)frame.BlockCount;

        /// <summary>All bodies, one after another, until the next Update or Dispose. For a NativeArray or a Span.</summary>
        public IntPtr Bodies => (IntPtr)frame.Bodies;

        /// <summary>The player's own is first.</summary>
        public Body GetBody(int index) => frame.Bodies[Within(index, BodyCount)];

        public Block GetBlock(int index) => frame.Blocks[Within(index, BlockCount)];

        /// <summary>Copies as many bodies as fit, and returns how many that is.</summary>
        public int CopyBodies(Body[] into)
        {
            long bytes = (long)Math.Min(into.Length, BodyCount) * sizeof(Body);
            fixed (Body* first = into) Buffer.MemoryCopy(frame.Bodies, first, bytes, bytes);
            GC.KeepAlive(handle);
            return Math.Min(into.Length, BodyCount);
        }

        /// <summary>Takes the oldest event. Call it in each frame until it returns false.</summary>
        public bool Poll(out Event next)
        {
            next = default(Event);
            fixed (Event* into = &next) return Native.quayside_poll(handle, into) == Status.Ok;
        }

        /// <summary>Sends an input, at most 30 times a second. If it returns Ok, one event with this request answers it.</summary>
        public Status Act(Intent intent, ulong request = 0) => Native.quayside_act(handle, &intent, request);

        public Status View(Viewing viewing) => Native.quayside_view(handle, &viewing);

        /// <summary>Asks whose a body is, to come as <see cref="EventKind.Person"/>. That never changes, so keep it.</summary>
        public Status Who(uint body, ulong request = 0) => Native.quayside_who(handle, body, request);

        /// <summary>Has up to eight players shown wherever they are, in place of any before.</summary>
        public Status Follow(ulong[] players)
        {
            fixed (ulong* first = players) return Native.quayside_follow(handle, first, (uint)players.Length);
        }

        /// <summary>Gives a cue, as a performer. With tick 0 it starts two seconds after the venue takes it. Its text may hold no NUL.</summary>
        public Status GiveCue(string topic, string data, ulong tick = 0, uint lasts = 0, uint elapsed = 0, ulong request = 0)
        {
            fixed (byte* t = Utf8(topic), d = Utf8(data))
            {
                var cue = new Cue { Tick = tick, Topic = t, Data = d, Lasts = lasts, Elapsed = elapsed };
                return Native.quayside_cue(handle, &cue, request);
            }
        }

        /// <summary>Answers <see cref="EventKind.Renew"/>.</summary>
        public Status Renew(string[] gates, string ticket, string[] certificates = null)
        {
            fixed (byte* g = Utf8(gates), c = Utf8(certificates), t = Utf8(ticket))
            {
                var admission = new Admission { Gates = g, Certificates = c, Ticket = t };
                return Native.quayside_renew(handle, &admission);
            }
        }

        /// <summary>Takes the body out of the venue. It ends in <see cref="EventKind.Left"/>.</summary>
        public Status Leave() => Native.quayside_leave(handle);

        /// <summary>Hangs up. The body stays for 90 s, and the same ticket finds it again.</summary>
        public void Dispose()
        {
            frame = default(Frame);
            handle.Dispose();
        }

        static int Within(int index, int count)
        {
            if ((uint)index >= (uint)count) throw new ArgumentOutOfRangeException(nameof(index));
            return index;
        }

        // The library would read only up to a NUL. So text that has one becomes what is not UTF-8, and is refused as a bad argument.
        static byte[] Utf8(string text) =>
            text != null && text.IndexOf('\0') >= 0 ? new byte[] { 0xff, 0 } : Encoding.UTF8.GetBytes(text + "\0");

        static byte[] Utf8(string[] list) => Utf8(list == null ? "" : string.Join(",", list));
    }
}
