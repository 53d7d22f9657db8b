// Times the view against a real venue, for web/test/view.timed.ts, which says what it prints: mono TimeView.exe GATE HASH TICKET
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Threading;
using Quayside;

static class TimeView
{
    static void Main(string[] args)
    {
        var client = new Client(new[] { args[0] }, args[2], new[] { args[1] });
        client.View(new Viewing { WholeCrowd = true });
        Event first;
        while (!client.Poll(out first)) Thread.Sleep(1);
        if (first.Kind != EventKind.Connected) throw new Exception(first.GetText());
        var bodies = new Body[50000];
        var last = new Dictionary<uint, Body>();
        var clock = Stopwatch.StartNew();
        for (var frame = 0; frame < 2400; frame++)
        {
            Thread.Sleep(16);
            var began = clock.Elapsed.TotalSeconds;
            client.Update();
            var count = client.CopyBodies(bodies);
            double cost = clock.Elapsed.TotalSeconds - began, longest = 0;
            for (var i = 0; i < count; i++)
            {
                if (!last.TryGetValue(bodies[i].Id, out var old)) continue;
                double x = bodies[i].X - old.X, y = bodies[i].Y - old.Y, z = bodies[i].Z - old.Z;
                longest = Math.Max(longest, Math.Sqrt(x * x + y * y + z * z));
            }
            last.Clear();
            for (var i = 0; i < count; i++) last[bodies[i].Id] = bodies[i];
            Console.WriteLine(FormattableString.Invariant($"{began} {cost} {bodies[0].X:R} {bodies[0].Z:R} {count} {longest}"));
            if (frame % 200 == 100) client.Act(new Intent { Pace = 1.4f, Jump = true });
            if (frame % 200 == 110) client.Act(new Intent());
        }
        client.Leave();
        while (!client.Poll(out var next) || !next.IsLast) Thread.Sleep(1);
    }
}
