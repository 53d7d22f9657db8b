// Joins, walks east for a second among the whole crowd, and leaves: mono Walk.exe GATE CERTIFICATE_HASH TICKET
using System;
using System.Threading;
using Quayside;

static class Walk
{
    static int Main(string[] args)
    {
        using (var client = new Client(new[] { args[0] }, ticket: args[2], certificates: new[] { args[1] }))
        {
            client.View(new Viewing { WholeCrowd = true });
            ulong started = 0;
            for (var isLeaving = false; ; Thread.Sleep(16))
            {
                while (client.Poll(out var next))
                {
                    if (next.Kind == EventKind.Connected || next.Kind == EventKind.Refused)
                        client.Act(new Intent { Heading = 0, Pace = 1.3f });
                    if (next.Kind == EventKind.Accepted) started = next.Tick;
                    if (next.Kind == EventKind.Left) return 0;
                    if (next.IsLast) throw new Exception(next.GetText());
                }

                // A game would draw the bodies here.
                client.Update();
                if (started != 0 && client.Tick >= started + 30 && client.BodyCount > 0 && !isLeaving)
                {
                    var me = client.GetBody(0);
                    Console.WriteLine($"a second later I am at {me.X:F2}, {me.Y:F2}, among {client.BodyCount - 1} others");
                    isLeaving = client.Leave() == Status.Ok;
                }
            }
        }
    }
}
