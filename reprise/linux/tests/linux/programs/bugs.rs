//! One way of going wrong for each argument, and some ways of only seeming to.

use std::sync::{Arc, Mutex, mpsc};
use std::thread::{Builder, JoinHandle, sleep};
use std::time::Duration;

static FIRST: Mutex<u64> = Mutex::new(0);
static SECOND: Mutex<u64> = Mutex::new(0);

fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    Builder::new().name(name.into()).spawn(body).unwrap()
}

#[inline(never)]
fn transfer(from: &Mutex<u64>, to: &Mutex<u64>) {
    for _ in 0..100 {
        let from = from.lock().unwrap();
        *to.lock().unwrap() += *from;
    }
}

fn count() {
    for _ in 0..100 {
        let before = *FIRST.lock().unwrap();
        *FIRST.lock().unwrap() = before + 1;
    }
}

#[inline(never)]
#[allow(unconditional_recursion)]
fn recurse(depth: u64) -> u64 {
    std::hint::black_box(recurse(std::hint::black_box([depth; 40])[7] + 1))
}

#[inline(never)]
fn change_root() {
    std::os::unix::fs::chroot(".").unwrap();
}

fn main() {
    match &*std::env::args().nth(1).unwrap() {
        "inversion" => {
            spawn("forward", || transfer(&FIRST, &SECOND));
            spawn("backward", || transfer(&SECOND, &FIRST));
            // This thread stays busy, so the process as a whole never stops.
            (0..5).for_each(|_| sleep(Duration::from_secs(1)));
        }
        "pools" => {
            // One idle worker of each pool holds the lock on its queue, and the others wait for it.
            let pool = |_| {
                let (sender, receiver) = mpsc::channel::<()>();
                let queue = Arc::new(Mutex::new(receiver));
                for queue in vec![queue; 3] {
                    spawn("worker", move || while queue.lock().unwrap().recv().is_ok() {});
                }
                (0..20).for_each(|_| sender.send(()).unwrap());
                sender
            };
            let _pools = [1, 2].map(pool);
            sleep(Duration::from_secs(5));
        }
        "race" => {
            for thread in [spawn("a", count), spawn("b", count)] {
                thread.join().unwrap();
            }
            println!("{}", FIRST.lock().unwrap());
        }
        "overflow" => spawn("deep", || println!("{}", recurse(0))).join().unwrap(),
        "panic" => drop(spawn("doomed", || panic!("on purpose")).join()),
        "unsupported" => change_root(),
        _ => sleep(Duration::from_secs(60)),
    }
}
