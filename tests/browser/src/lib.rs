//! Headless Chromium, driven through the DevTools protocol on a pipe. It is for tests, so
//! anything that goes wrong is a panic.

use base64::Engine;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::process::{Child, ChildStdout, Command, Stdio};
use tempfile::TempDir;

/// Chromium wants its pipes as descriptors 3 and 4, which a shell can arrange.
const LAUNCH: &str = r#"exec chromium "$@" 3<&0 4>&1 </dev/null >&2"#;
const FLAGS: &str = "--headless --remote-debugging-pipe --disable-gpu --disable-quic --no-first-run \
    --disable-background-networking --disable-component-update --disable-sync";

/// A browser with one tab, 1440 by 900.
pub struct Browser {
    process: Child,
    replies: BufReader<ChildStdout>,
    session: Value,
    calls: u64,
    directory: TempDir,
}

impl Browser {
    /// Opens a page from a file, as its reader would.
    pub fn open(page: &str) -> Browser {
        let mut browser = Browser::start();
        let file = browser.directory.path().join("page.html");
        std::fs::write(&file, page).unwrap();
        browser.visit(&format!("file://{}", file.display()));
        browser
    }

    /// Starts on an empty page, with no cookies.
    pub fn start() -> Browser {
        let directory = TempDir::new().unwrap();
        let is_root = directory.path().metadata().unwrap().uid() == 0;
        let mut process = Command::new("sh")
            .args(["-c", LAUNCH, "sh"])
            .args(FLAGS.split_whitespace())
            .arg(format!("--user-data-dir={}", directory.path().join("profile").display()))
            .args(is_root.then_some("--no-sandbox"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(std::fs::File::create(directory.path().join("log")).unwrap())
            .spawn()
            .unwrap();
        let replies = BufReader::new(process.stdout.take().unwrap());
        let mut browser = Browser { process, replies, session: Value::Null, calls: 0, directory };

        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"}));
        let attach = json!({"targetId": tab["targetId"], "flatten": true});
        browser.session = browser.call("Target.attachToTarget", attach)["sessionId"].take();
        let screen = json!({"width": 1440, "height": 900, "deviceScaleFactor": 1, "mobile": false});
        browser.call("Emulation.setDeviceMetricsOverride", screen);
        browser.call("Runtime.enable", json!({}));
        browser.call("Page.enable", json!({}));
        browser
    }

    /// Goes to an address, and returns once the page has loaded.
    pub fn visit(&mut self, url: &str) {
        self.navigate(|browser| drop(browser.call("Page.navigate", json!({"url": url}))));
    }

    /// Clicks on something that leads to another page, and returns once that has loaded.
    pub fn follow(&mut self, selector: &str) {
        self.navigate(|browser| browser.click(selector));
    }

    fn navigate(&mut self, leave: impl FnOnce(&mut Browser)) {
        self.eval("window.left = true");
        leave(self);
        // While one page gives way to the next, a call may fail.
        let arrived = json!({"expression": "!window.left && document.readyState == 'complete'"});
        while self.attempt("Runtime.evaluate", arrived.clone())["result"]["result"]["value"] != true
        {
        }
    }

    /// Has pages believe that the reader prefers `light` or `dark`.
    pub fn prefer(&mut self, scheme: &str) {
        let features = json!([{"name": "prefers-color-scheme", "value": scheme}]);
        self.call("Emulation.setEmulatedMedia", json!({"features": features}));
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        let mut reply = self.attempt(method, params);
        assert!(reply["error"].is_null(), "{method}: {reply}");
        reply["result"].take()
    }

    /// Makes one call, and fails the test if a script of the page has thrown meanwhile.
    fn attempt(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut request = json!({"id": self.calls, "method": method, "params": params});
        if !self.session.is_null() {
            request["sessionId"] = self.session.clone();
        }
        // If the browser is gone, the read below says so.
        let _ = write!(self.process.stdin.as_mut().unwrap(), "{request}\0");
        loop {
            let mut bytes = Vec::new();
            self.replies.read_until(0, &mut bytes).unwrap();
            if bytes.pop().is_none() {
                let log = std::fs::read_to_string(self.directory.path().join("log")).unwrap();
                panic!(
                    "these tests need a working `chromium` on PATH (apt install chromium): {log}"
                );
            }
            let reply: Value = serde_json::from_slice(&bytes).unwrap();
            assert_ne!(reply["method"], "Runtime.exceptionThrown", "{reply:#}");
            assert_ne!(reply["method"], "Page.javascriptDialogOpening", "{reply:#}");
            if reply["id"] == self.calls {
                return reply;
            }
        }
    }

    /// The value of a script, once any promise has settled.
    pub fn eval(&mut self, script: &str) -> Value {
        let params = json!({"expression": script, "returnByValue": true, "awaitPromise": true});
        let mut reply = self.call("Runtime.evaluate", params);
        assert!(reply["exceptionDetails"].is_null(), "{script}: {reply:#}");
        reply["result"]["value"].take()
    }

    /// What an element says.
    pub fn text(&mut self, selector: &str) -> String {
        let text = self.eval(&format!("document.querySelector({selector:?}).innerText"));
        text.as_str().unwrap().into()
    }

    /// How many elements match.
    pub fn count(&mut self, selector: &str) -> u64 {
        self.eval(&format!("document.querySelectorAll({selector:?}).length")).as_u64().unwrap()
    }

    /// The middle of an element on the screen.
    pub fn locate(&mut self, selector: &str) -> (f64, f64) {
        let centre = self.eval(&format!(
            "{{ const element = document.querySelector({selector:?});
                element.scrollIntoView({{block: 'nearest'}});
                const box = element.getBoundingClientRect();
                [box.x + box.width / 2, box.y + box.height / 2] }}"
        ));
        serde_json::from_value(centre).unwrap()
    }

    fn mouse(&mut self, kind: &str, (x, y): (f64, f64)) {
        let params = json!({"type": kind, "x": x, "y": y, "button": "left", "clickCount": 1});
        self.call("Input.dispatchMouseEvent", params);
    }

    /// Clicks in the middle of an element.
    pub fn click(&mut self, selector: &str) {
        let point = self.locate(selector);
        self.mouse("mousePressed", point);
        self.mouse("mouseReleased", point);
    }

    /// Drags from one point on the screen to another.
    pub fn drag(&mut self, from: (f64, f64), to: (f64, f64)) {
        self.mouse("mousePressed", from);
        self.mouse("mouseMoved", to);
        self.mouse("mouseReleased", to);
    }

    /// Turns the wheel, and returns once the page has handled that.
    pub fn wheel(&mut self, (x, y): (f64, f64), delta: i32) {
        self.eval("void (window.turned = new Promise((done) => addEventListener('wheel', done)))");
        let params = json!({"type": "mouseWheel", "x": x, "y": y, "deltaX": 0, "deltaY": delta});
        self.call("Input.dispatchMouseEvent", params);
        self.eval("turned.then(() => true)");
    }

    /// Types into whatever has the focus.
    pub fn type_in(&mut self, text: &str) {
        self.call("Input.insertText", json!({"text": text}));
    }

    /// Presses a key and lets it go.
    pub fn press(&mut self, key: &str) {
        for kind in ["keyDown", "keyUp"] {
            self.call("Input.dispatchKeyEvent", json!({"type": kind, "key": key}));
        }
    }

    /// Leaves a picture in a directory, for whoever is changing the page.
    pub fn screenshot(&mut self, directory: &str, name: &str) {
        let picture = self.call("Page.captureScreenshot", json!({}));
        let png = base64::prelude::BASE64_STANDARD.decode(picture["data"].as_str().unwrap());
        std::fs::write(format!("{directory}/{name}.png"), png.unwrap()).unwrap();
    }
}

impl Drop for Browser {
    /// Chromium leaves, and takes its helpers along, when its pipe closes.
    fn drop(&mut self) {
        drop(self.process.stdin.take());
        let _ = self.process.wait();
    }
}
