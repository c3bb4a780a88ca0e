"""Idle cores under plain processes that pass work to each other through pipes."""
import os, random, signal, time
def idle(): return [int(l.split()[4]) for l in open("/proc/stat") if l.startswith("cpu")]
for jobs, micros in ((40, 2000), (48, 2000), (72, 2000), (48, 300)):
    pipes = [os.pipe() for _ in range(600)]; pids = []
    for r, _ in pipes:
        if not (pid := os.fork()):
            random.seed()
            while os.read(r, 1):
                end = time.thread_time() + random.expovariate(1e6 / micros)
                while time.thread_time() < end: pass
                os.write(random.choice(pipes)[1], b"x")
        pids.append(pid)
    for _, w in pipes[:jobs]: os.write(w, b"x")
    time.sleep(1.5); a = idle(); time.sleep(3); d = [(y - x) / 300 for x, y in zip(a, idle())]
    print(jobs, micros, f"idle {d[0]:.1f}, by core {min(d[1:]):.2f} to {max(d[1:]):.2f}", flush=True)
    for pid in pids: os.kill(pid, signal.SIGKILL); os.waitpid(pid, 0)
    for r, w in pipes: os.close(r); os.close(w)
