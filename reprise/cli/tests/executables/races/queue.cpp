// Races in C++. The first argument names one, and a second, `fixed`, selects its correct twin.
#include <atomic>
#include <cassert>
#include <chrono>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <vector>

static bool is_fixed;

static unsigned draw(unsigned limit) {
    thread_local std::mt19937 bits{std::random_device{"/dev/urandom"}()};
    return bits() % limit;
}

// Ordinary work on shared data, correctly locked, among which each race hides.
static void other_work() {
    static std::mutex mutex;
    static std::map<std::string, std::vector<std::shared_ptr<std::string>>> index;
    std::this_thread::sleep_for(std::chrono::microseconds(draw(10000)));
    std::lock_guard<std::mutex> guard(mutex);
    auto key = "a key that needs the heap " + std::to_string(draw(50));
    index[key].push_back(std::make_shared<std::string>(key + key));
    if (index[key].size() > 4) index.erase(key);
}

// The consumer of a ring gives its slot back before it has read all of the message.
static void ring(int id) {
    struct Message { std::atomic<long> number, check; };
    static Message slots[4];
    static std::atomic<long> head, tail;
    constexpr auto relaxed = std::memory_order_relaxed;
    for (;; other_work()) {
        for (long at; id == 0 && (at = head.load(relaxed)) - tail.load(std::memory_order_acquire) < 4;) {
            slots[at % 4].number.store(at, relaxed), slots[at % 4].check.store(~at, relaxed);
            head.store(at + 1, std::memory_order_release);
        }
        if (long at = tail.load(relaxed); id == 1 && at < head.load(std::memory_order_acquire)) {
            long number = slots[at % 4].number.load(relaxed);
            if (!is_fixed) tail.store(at + 1, std::memory_order_release);
            assert(slots[at % 4].check.load(relaxed) == ~number);
            tail.store(at + 1, std::memory_order_release);
        }
    }
}

// One thread copies a `shared_ptr` while another replaces it.
static void settings(int id) {
    static std::shared_ptr<std::vector<long>> current = std::make_shared<std::vector<long>>(8, 5);
    for (;; other_work()) {
        if (id == 0) {
            auto next = std::make_shared<std::vector<long>>(8, 5);
            if (is_fixed) std::atomic_store(&current, next);
            else current = next;
        } else {
            auto copy = is_fixed ? std::atomic_load(&current) : current;
            assert(copy->size() == 8 && copy->front() == 5);
        }
    }
}

// A worker says that it is idle only after it has seen no job, so a wake-up can be lost.
static void lost_wakeup(int id) {
    static std::atomic<long> submitted, done;
    static std::atomic<bool> is_idle;
    static std::mutex mutex;
    static std::condition_variable woken;
    constexpr auto relaxed = std::memory_order_relaxed;
    while (id == 0) {
        done.store(submitted.load(relaxed), relaxed);
        std::unique_lock<std::mutex> guard(mutex);
        if (submitted.load(relaxed) != done.load(relaxed)) continue;
        is_idle.store(true, is_fixed ? std::memory_order_seq_cst : relaxed);
        if (!is_fixed || submitted == done) woken.wait(guard);
        is_idle.store(false, relaxed);
    }
    for (;; other_work()) {
        if (id != 1) continue;
        long job = ++submitted;
        if (is_idle) std::lock_guard<std::mutex>{mutex}, woken.notify_one();
        for (int polls = 0; done < job; polls++) assert(polls < 2000), other_work();
    }
}

int main(int count, char **arguments) {
    is_fixed = count > 2;
    std::map<std::string, void (*)(int)> races{{"ring", ring}, {"settings", settings}, {"lost_wakeup", lost_wakeup}};
    for (int id = 1; id < 3; id++) std::thread(races.at(arguments[1]), id).detach();
    races.at(arguments[1])(0);
}
