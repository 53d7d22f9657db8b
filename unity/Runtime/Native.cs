using System;
using System.Runtime.InteropServices;

namespace Quayside
{
    /// <summary>Frees the native client, even if its owner forgets to.</summary>
    sealed class Handle : SafeHandle
    {
        public Handle(IntPtr client) : base(IntPtr.Zero, true) { SetHandle(client); }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            Native.quayside_free(handle);
            return true;
        }
    }

    /// <summary>The functions of quayside.h.</summary>
    static unsafe class Native
    {
        const string Library = "quayside_c";

        [DllImport(Library)] public static extern IntPtr quayside_connect(Admission* admission, byte renews);
        [DllImport(Library)] public static extern IntPtr quayside_queue(Admission* admission, byte renews);
        [DllImport(Library)] public static extern void quayside_free(IntPtr client);
        [DllImport(Library)] public static extern Status quayside_poll(Handle client, Event* next);
        [DllImport(Library)] public static extern Status quayside_frame(Handle client, Frame* frame);
        [DllImport(Library)] public static extern Status quayside_floor_under(Handle client, float x, float y, float z, float* height);
        [DllImport(Library)] public static extern Status quayside_zone_at(Handle client, float x, float y, float z, uint nth, Zone* zone);
        [DllImport(Library)] public static extern Status quayside_act(Handle client, Intent* intent, ulong request);
        [DllImport(Library)] public static extern Status quayside_say(Handle client, ushort word, ulong request);
        [DllImport(Library)] public static extern Status quayside_board(Handle client, Board* board);
        [DllImport(Library)] public static extern Status quayside_view(Handle client, Viewing* viewing);
        [DllImport(Library)] public static extern Status quayside_who(Handle client, uint body, ulong request);
        [DllImport(Library)] public static extern Status quayside_number_of(Handle client, byte* id, ulong request);
        [DllImport(Library)] public static extern Status quayside_follow(Handle client, ulong* players, uint count);
        [DllImport(Library)] public static extern Status quayside_cue(Handle client, Cue* cue, ulong request);
        [DllImport(Library)] public static extern Status quayside_stream(Handle client, byte* bytes, uint length);
        [DllImport(Library)] public static extern Status quayside_sample(Handle client, uint body, Sample* sample);
        [DllImport(Library)] public static extern Status quayside_renew(Handle client, Admission* admission);
        [DllImport(Library)] public static extern Status quayside_leave(Handle client);
        [DllImport(Library)] public static extern Status quayside_save_cues(byte* bytes, uint capacity, uint* length);
        [DllImport(Library)] public static extern Status quayside_recall_cues(byte* bytes, uint length);
    }
}
