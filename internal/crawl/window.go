package crawl

// WindowWidth and WindowHeight are the size of the window in which the scripts of a page run, in pixels.
const WindowWidth, WindowHeight = 1280, 800
